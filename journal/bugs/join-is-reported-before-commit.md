# join_is_reported_before_commit

**Found by** the process test `used_and_withdrawn_invites_say_so`, which failed once under load.

**Symptom.** `feed join` reported `joined`, and the next `feed show` had no role.

**Cause.** A join ends by the uncommitted graph. `POST /v1/joins` waits for the commit, but the command polls `GET /v1/joins`, which did not.

**Fix.** That list has such a join as pending until the committed graph has the role. Waiting for the commit would hang it on a stalled disk.

**Test.** `tests/cases/joins/join_is_reported_before_commit.py`.
