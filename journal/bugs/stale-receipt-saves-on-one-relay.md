# stale_receipt_saves_on_one_relay

**Found by** a model that tested saving and replication.

**Symptom.** A post had one receipt. Its relay lost its disk and was removed. One more receipt made the post `is_saved`, with one copy on a relay.

**Cause.** A device checked the roster only when a receipt arrived, and kept a post's first signer for good.

**Fix.** Before it applies a receipt, the device forgets those of relays that have left the roster, also in its stored ones.

**Test.** `tests/cases/fleet/stale_receipt_saves_on_one_relay.py`, and `the_receipt_of_a_removed_relay_does_not_count_towards_a_save`.

**Not changed.** The first receipt still counts if its relay has lost its disk and stays in the roster. A receipt names no store, and the state equals that
of a disk that is lost just after the second receipt. Forgetting single receipts at each reconnect would not close that window, and would end
saves by two relays that a device reaches one after the other.
