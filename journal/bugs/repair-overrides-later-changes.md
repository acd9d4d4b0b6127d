# repair_overrides_later_changes

**Found by** a model that tested `doctor --repair`.

**Symptom.** The repair published a deleted text again, and replaced a newer edit with an older one.

**Cause.** A replacement has the present time and heads, so it descends from the concurrent changes that had won.

**Fix.** A repair [signs nothing by itself](../second-copy.md#repairs). An edit is sent again only by its ID, and other changes are listed.

**Failed attempt.** Discarding a stranded change if the log's winner is not its ancestor lost changes silently. The lost post can hide the
ancestry (`repair_discards_change_after_lost_change`), and a revoked key's change won against its undo (`repair_discards_undo_of_thief`).

**Tests.** The case of this name, and `a_repair_lists_a_restore_and_overrides_no_concurrent_deletion`.
