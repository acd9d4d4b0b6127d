# reissue_keeps_unstarted_relay

**Symptom and cause.** After `reissue-roster`, feeds with two homes that had never run stayed not current.

**Fix.** The [fleet log](../fleet-log.md). A relay that never ran was never included, so no interval has it.

**Test.** `tests/cases/fleet/reissue_keeps_unstarted_relay.py`.
