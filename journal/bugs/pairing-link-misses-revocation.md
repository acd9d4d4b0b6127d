# pairing_link_misses_revocation

**Found by** a model that tested the page.

**Symptom.** A browser that was revoked while closed answered a pairing link with "already a device", and dropped the
link.

**Cause.** The answer came from the first status, which precedes the connection to a relay.

**Fix.** The dialog follows the status, and turns into the offer to erase. The link stays in the address until the
dialog closes on a usable device.

**Test.** `tests/cases/keys/pairing_link_misses_revocation.py`.

**Cost.** None.
