# restore_ignores_unreachable_former_homes

**Found by** a model that tested the fixes of restores and commands.

**Symptom.** All former homes stop before the added relays start. A restore then leaves the outbox, and its text returns only when the restoring device runs again.

**Cause.** The content query asks only connected relays.

**Open.** Awaiting the others would keep each post that was deleted before its upload unsaved while any relay is down. No fix was attempted.

**Test.** `tests/cases/erasure/restore_ignores_unreachable_former_homes.py`, an expected failure.
