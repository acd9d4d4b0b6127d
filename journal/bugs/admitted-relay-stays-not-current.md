# Devices on an admitted relay stayed not current

**Found by** a model that tested the fix for [two provisional relays](provisional-relays-split-devices.md). The bug is older.

**Symptom.** After `network status` had added a provisional relay to the roster, the devices that stayed on it were not current until
they reconnected.

**Cause.** A device ignores `is_current` from a provisional relay. A relay paces the new roster to its devices, so its `Synced` could
come first, and it is not repeated.

**Fix.** A device opens its channels again when a roster lists its provisional gateway.

**Wrong guess.** That the new connection between two provisional relays left a read without votes. One relay showed it too.

**Test.** The case of this name.

**Cost.** One round trip for each such device.
