# lost_part_is_not_refetched

**Found by** a model that tested the store with disk faults.

**Symptom.** One zeroed sector on a device lost the text of an edit for good, although all relays had it.

**Cause.** A slice whose record is destroyed has no row in the index. A device took every absent slice for an evicted one, and demanded
only damaged ones.

**Fix.** Only an unfollow evicts a required part, and never an addressed one. The device tells the store which feeds that concerns. In all
other cases a read or `doctor` demands an absent required part, unless it is withheld.

**Limit.** Devices do not scrub, so the feed counts as current until one of those finds the loss. That is the known issue
`device_misses_lost_part`, and `a_device_demands_a_part_whose_record_is_lost_before_any_read` is expected to fail.

**Failed attempt.** One scrub pass after a start that finds damage or rebuilds the index makes that test pass. It still missed the part
if the index already had the record, since the start then reads none of it, and if the first run closed before the pass. Only a
periodic scrub would find those, and the feed would be current until then. The attempt was dropped.

**Test.** `crates/tangle-store/tests/store/lost_parts.rs`.
