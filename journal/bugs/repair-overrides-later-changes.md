# repair_overrides_later_changes

**Found by** a model that tested `doctor --repair`.

**Symptom.** The repair publishes a deleted text again, and replaces a newer edit with an older one.

**Cause.** A replacement has the present time and heads, so it descends from the concurrent changes that had won.

**Open. Tried and undone:** discarding a stranded change if the log's winner is not its ancestor, and is more restrictive or a later edit.
That passed the tests, but lost changes silently. The lost post can hide the ancestry (`repair_discards_change_after_lost_change`), and a
revoked key's change won against its undo (`repair_discards_undo_of_thief`). Those two cases guard against another attempt.

**Tests.** The case of this name and `a_repair_signs_a_restore_again_unless_a_deletion_is_concurrent` in `crates/tangle-device/tests/device/damage.rs` are expected failures.
