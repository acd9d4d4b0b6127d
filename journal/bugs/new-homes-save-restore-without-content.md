# new_homes_save_restore_without_content

**Found by** a model that tested the operator's tools, twice in 55 rounds of adding three relays and removing the three old ones under load.

**Symptom.** A restore was `is_saved` while its post was `missing`. With the author's device down, nobody could download the post's file.

**Cause.** New homes that had the log, but not yet the bytes, signed receipts for headers without claims. The device took that to mean
that no copy was left. The former homes still had one, and handed it off later, but only the restoring device can release it.

**Fix.** Before it signs such a receipt, a relay asks all connected relays whether they have the absent bytes (feature 19).

**Rejected.** Waiting until the new home has caught up: a former home that lacks the deletion offers its copy only in the handoff,
which is later. A suspicion that former homes no longer offer a copy once the restore is in the log was wrong.

**Cost.** Such a receipt takes a message to and from each relay, and up to one more tick, or `peer_timeout` if a relay hangs. A restore
stays unsaved while any reachable relay has bytes that its homes lack. Relays that are unreachable or lack the feature are not asked.

**Test.** `a_restore_on_new_homes_awaits_the_file_that_only_former_homes_have`. In a sweep of timings, 12 of 432 runs lost the file without
the fix, and none with it. No simulated timing left the text missing, so that symptom has no test.
