# thief_retires_cascade_signer

**Found by** a model that tested the fixes of revocations and invites, with real processes.

**Symptom.** A stolen key recorded a cascade against a retired tablet. A second stolen key revoked the first, and granted the tablet's member
her role again. The owner's cascade against the second key removed that member.

**Cause.** The [check for a retired signer](retired-announcer-spares-accomplice.md) trusted any revoker. This is a regression of that fix.

**Failed attempt.** The record did not count if a cascade named the revoker, or a key that added it. A model that tested this stole a phone
that had honestly retired the signer. That voided an honest record, so an accomplice stayed without a warning. We undid the attempt, since
the wrong removal is at least reported.

**Fix.** The two histories have the same posts, so no inference is right in both. A record without a live signer now needs the
[endorsement](../cascades.md) of a live key. Without one it removes nobody, and the status warns of those whom it would remove.

**Tests.** The Rust test of this name, which failed before the fix. The case `stolen_revoker_voids_cascade_record` passes by the warning.
