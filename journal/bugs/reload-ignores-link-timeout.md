# A reload did not apply `link_timeout_ms`

**Found by** a model that tested the operator's tools.

**Symptom.** After SIGHUP the log reported success, and a paused relay was still lost only after the old timeout.

**Cause.** The timeout was set when a peer connection began. Likewise, a shorter `anti_entropy_interval_seconds` waited for the old period.

**Fix.** A reload gives the present connections the new timeout, and moves the next comparison forward.

**Test.** The case `reload_ignores_link_timeout`. The interval has none.

**Cost.** A relay with a much lower timeout than the others' heartbeat interval loses its connections until they are reloaded too.
