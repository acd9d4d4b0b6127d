# homes_ignores_forked_roster

**Found by** a model that tested the fix of [longer forks](longer-fork-readmits-removed-relay.md).

**Symptom.** In a fork, `network homes` printed the homes of a roster that no relay used.

**Cause.** It omitted `check_roster`, as did `network bootstrap`.

**Fix.** Both call it.

**Test.** `tests/cases/fleet/homes_ignores_forked_roster.py`.
