# removed_relay_stays_trusted

**Found by** a model that reviewed or tested the documented limits. What remains is a limit.

**Symptom.** A new device with an old ticket trusts a removed relay, if it reaches no other.

**Why no complete fix exists.** The ticket and that relay's messages are the same as in a network that has removed nobody and whose
other relays are down. There the device must connect.

**What could narrow it.** Rosters could expire, but a network would then stop when its operator is away. That has not been built.

**Test.** `tests/cases/fleet/removed_relay_stays_trusted.py`, an expected failure.

**Independent check.** By a model that had not written the argument. The argument is sound for a new device that reaches only the removed
relay, as in the case. It does not cover a device that can reach other relays, which stays on the removed one for 6 to 12 hours
(`SESSION_LIFETIME`). Asking a second relay for its roster after connecting would cut that to seconds at no cost in availability, and had
not been built. A stolen provisional relay's 30 days and the irreplaceable operator key are not argued. Approved for the isolated device only.

**Narrowed since.** A device asks a random other relay for its roster a minute after it chose its gateway, and then hourly. After a failure
it asks again after 2 minutes, then 4, and so on. The check sets no timer, so an idle device sleeps as before, and a reconnect costs nothing more.
At 2 million connections it adds at most 560 handshakes a second, and one for each new gateway. The test is
`a_device_in_use_leaves_a_removed_gateway_that_lacks_the_new_roster`.

**Short commands.** The first check now starts with the device's first connection, and asks up to three relays in turn. A command without a daemon
waits for it before it takes itself for current. The end of the session no longer cancels a check, which a removed relay could have used. A failover keeps
the delay of a minute: the device has then heard two relays already, and 10,000 devices move at once. The cost is one more handshake for each start.
The test is `a_device_that_starts_on_a_removed_gateway_leaves_it_within_seconds`.
