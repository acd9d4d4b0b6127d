# lost_part_is_not_refetched

**Found by** a model that tested the store with disk faults.

**Symptom.** One zeroed sector on a device lost the text of an edit for good, although all relays had it.

**Cause.** A slice whose record is destroyed has no row in the index. A device took every absent slice for an evicted one, and demanded
only damaged ones.

**Fix.** Only an unfollow evicts a required part, and never an addressed one. The device tells the store which feeds that concerns. In all
other cases a read or `doctor` demands an absent required part, unless it is withheld.

**Second fix.** Until a read found the loss, the feed counted as current (`device_misses_lost_part`). A device now compares all headers with
the stored parts after any damage or rebuild of the index. An earlier attempt lost that pass at a restart, so its cursor is stored.

**Limit.** Damage that nothing has read is unknown. Its first read repairs it.

**Test.** `crates/tangle-store/tests/store/lost_parts.rs`.
