# thief_retires_cascade_signer

**Found by** a model that tested the fixes of revocations and invites, with real processes.

**Symptom.** A stolen key recorded a cascade against a retired tablet. A second stolen key revoked the first, and granted the tablet's member
her role again. The owner's cascade against the second key removed that member.

**Cause.** The [check for a retired signer](bug-retired-announcer-spares-accomplice.md) trusted any revoker. This is a regression of that fix.

**Fix.** The record does not count if a cascade names the revoker, or a key that added it.

**Test.** `a_cascade_record_does_not_count_if_a_stolen_key_revoked_its_signer`, which failed before the fix.
