# browser_keepalive_drops_connection

**Found by** a model that reviewed the code.

**Symptom.** A tab that became visible dropped a good connection.

**Cause.** The shorter timeout counted from the last message of the background's long silence.

**Fix.** It counts from the change, as in the native transport.

**Test.** "a tab that becomes visible" in `tests/clients/browser-tabs.test.js`.
