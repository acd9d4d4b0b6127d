# repair_overrides_later_changes

**Found by** a model that tested `doctor --repair`.

**Symptom.** The repair publishes a deleted text again, and replaces a newer edit with an older one.

**Cause.** A replacement has the present time and heads, so it descends from the concurrent changes that had won.

**Fix.** Before signing, the repair compares the last stranded change of each value with the winner in the log. It discards that value's
stranded changes if the winner is not their ancestor, and is more restrictive or a later edit. The IDs of replacements are stored after a
partial failure, so that the next run does not take its own replacement for a concurrent change.

**Cost.** A discarded edit is not kept as an earlier version. Edits are compared by timestamp, which is the display order only with correct
clocks: the order of a stranded post depends on the lost one.

**Tests.** The case of this name and `a_repair_signs_a_restore_again_unless_a_deletion_is_concurrent` in `crates/tangle-device/tests/device/damage.rs`.
