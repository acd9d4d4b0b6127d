# recovery_without_relays_claims_success

**Found by** a model that used the page as a new user would.

**Symptom.** Without relays, any valid phrase was reported as recovered. A wrong one then blocked the right one.

**Cause.** The page ignored `incomplete_recovery`, and nothing could empty a browser's storage.

**Fix.** The dialog, the footer and a banner say that nothing is confirmed. The banner offers to recover again, or to
erase the device.

**Failed attempt.** The warning alone was not enough: the device drops it once the relays answer, even for an identity
that they did not know. The page also treats an identity without a name as unconfirmed.

**Test.** "a wrong phrase without relays" in `tests/clients/browser-setup.test.js`.
