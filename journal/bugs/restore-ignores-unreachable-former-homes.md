# restore_ignores_unreachable_former_homes

**Found by** a model that tested the fixes of restores and commands.

**Symptom.** All former homes stop before the added relays start. A restore then leaves the outbox, and its text returns only when the restoring device runs again.

**Cause.** The content query asks only connected relays.

**Fix.** A restore [fetches before it signs](../restore-fetches-first.md), so it fails until a holder is reachable. Content queries are gone.

**Test.** `tests/cases/erasure/restore_ignores_unreachable_former_homes.py`.
