# two_additions_block_currentness

**Symptom and cause.** With one relay absent and two added together, the feeds with these three homes stayed not current.

**Fix.** The [fleet log](../fleet-log.md). The former homes act until the added relays are included, and keep their copies until the next checkpoint.

**Test.** `tests/cases/fleet/two_additions_block_currentness.py`.
