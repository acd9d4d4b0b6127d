# revocation_waits_behind_quota

**Found by** a model that tested the documented limits. It is still open.

**Symptom.** A stolen laptop gave the owner's phone 91 MiB of identity posts in a direct sync. The owner's removal of a
member then waited behind the relays' daily quotas, while the member read on.

**Cause.** A `revoke` has all that its device holds in its past, and relays take that past only within a quota. While
the feed copies such an identity log, the store can also refuse the removal as busy.

**Failed attempt.** After a refusal by a daily quota, the device signed the removal again on a short past: its proofs,
the subjects' first grants and their last posts, so that nothing further would lapse or be labelled. In a deterministic
test with 109 MB the relays still had the member after 10 s. The revocation uploads had opened, and none was refused in
that time, so a refusal is probably too late a trigger. A later key notice also has the copy in its past, and replaces
it in the delivery. Signing the copy together with the original, and delivering it first, has not been tried.

**Test.** `tests/cases/revocation_waits_behind_quota.py`, an expected failure.
