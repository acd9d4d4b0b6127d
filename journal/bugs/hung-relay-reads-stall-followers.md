# hung_relay_reads_stall_followers

**Found by** a model that tested faults under load.

**Symptom.** A home whose reads hung kept a returning member from some feeds for over 30 s, while the member dropped one
healthy gateway after another.

**Cause.** Only a hung commit made a relay unavailable, so every gateway chose the same home.

**Fix.** The store numbers its pending reads. A relay whose oldest one is 3 s old takes the same steps as [for a failed
read](unreadable-relay-file-blocks-readers.md).

**Cost.** A disk that needs over 3 s for one read loses its feeds for that time.

**Test.** `tests/cases/fleet/hung_relay_reads_stall_followers.py`.
