# revoked_browser_cannot_pair

**Found by** a model that used the page as a new user would.

**Symptom.** A browser that had a device ignored a pairing link.

**Cause.** Only the setup page read the link.

**Fix.** A live device says why it cannot pair. A revoked one offers to erase itself, and then pairs.

**Test.** "a pairing link is explained" in `tests/clients/browser-setup.test.js`.
