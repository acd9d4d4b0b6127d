# removed_relay_stays_trusted

**Found by** a model that reviewed or tested the documented limits. It is still open.

**Symptom.** A new device with an old ticket trusts a removed relay, if it reaches no other.

**Why no complete fix exists.** The ticket and that relay's messages are the same as in a network that has removed nobody and whose
other relays are down. There the device must connect.

**What could narrow it.** Rosters could expire, but a network would then stop when its operator is away. A device could also ask a
second relay for its roster earlier than at its next move. Neither has been built.

**Test.** `tests/cases/removed_relay_stays_trusted.py`, an expected failure.

**Independent check.** By a model that had not written the argument. The argument is sound for a new device that reaches only the removed
relay, as in the case. It does not cover a device that can reach other relays, which stays on the removed one for 6 to 12 hours
(`SESSION_LIFETIME`). Asking a second relay for its roster after connecting would cut that to seconds at no cost in availability, and has
not been built. A stolen provisional relay's 30 days and the irreplaceable operator key are not argued. Approved for the isolated device only.
