# healthy_browser_cannot_recover

**Found by** a model that used the page as a new user would.

**Symptom.** The browser that created an identity refused its phrase.

**Cause.** A healthy `manage` device's directory is never replaced, and a browser has no other.

**Fix.** A browser recovers in place at any level.

**Test.** "a reload while the words are shown leaves no identity, and the first device can recover" in
`tests/clients/browser-setup.test.js`.
