# Backup, check and the scrub skipped parts

**Found by** a model that tested the operator's tools.

**Symptom.** `relay check` and `relay backup` exited 0 for a store with a destroyed attachment and edit. A relay never noticed such
damage until a reader asked for the part.

**Cause.** All three visited only log entries and held posts.

**Fix.** They and `doctor` now read every stored slice of each post, except those that are being erased. On a relay, a part that is
neither stored, withheld nor being fetched counts as lost too. The scrub has a lost part fetched again, and stops between slices,
so a large file does not hold up other maintenance.

**Tests.** `a_scrub_makes_a_destroyed_body_or_part_missing_and_loses_no_post`, `a_part_that_a_rebuilt_index_lacks_is_reported_and_fetched`,
`an_interrupted_erasure_is_not_damage` and the case `backup_ignores_damaged_parts`.

**Cost.** A check, a backup's verification, `doctor` and a pass of the scrub now also read all attachments.
