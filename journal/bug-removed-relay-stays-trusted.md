# removed_relay_stays_trusted

**Found by** a model that reviewed or tested the documented limits. It is still open.

**Symptom.** A new device with an old ticket trusts a removed relay, if it reaches no other.

**Why no complete fix exists.** The ticket and that relay's messages are the same as in a network that has removed nobody and whose
other relays are down. There the device must connect.

**What could narrow it.** Rosters could expire, but a network would then stop when its operator is away. A device could also ask a
second relay for its roster earlier than at its next move. Neither has been built.

**Test.** `tests/cases/removed_relay_stays_trusted.py`, an expected failure.
