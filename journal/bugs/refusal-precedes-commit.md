# refusal_precedes_commit

**Found by** a model that checked recorded histories.

**Symptom.** A 403 named the role `reader`, and the next read said `writer`.

**Cause.** Signing sees uncommitted posts and reads do not, and an error was returned without waiting for the commit.

**Fix.** `call_and_commit` returns a refusal only after the pending commit, as it does a success.

**Cost.** A refusal can wait for one commit. If that commit fails, the answer is the write error.

**Test.** `tests/cases/joins/refusal_precedes_commit.py`.
