# index_rebuild_blocks_part_repair

**Found by** a model that tested the store with disk faults.

**Symptom.** After a background rebuild of its index, a relay deleted a damaged part and never fetched it again. It still counted as a full copy.

**Cause.** A rebuild brings back fulfilled demands. The running store kept its `missing_end_index`, so no scan listed or deleted them,
and the same hid a body that the rebuild could not read. A damaged slice put a demand only if the entry had none.

**Fix.** Adopting the rebuilt tree resets that bound, and emits `BodiesNeeded` for each tangle with missing rows. A damaged slice puts its
entry's demand again, which also covers a store that has already flushed the wrong bound.

**Not changed.** The finder also suspected `withheld_end_index` and `has_detached_entries`. Neither ever falls.

**Test.** `a_part_that_is_damaged_before_or_after_a_background_rebuild_is_fetched` in `crates/tangle-store/tests/store/blob_damage.rs`.
