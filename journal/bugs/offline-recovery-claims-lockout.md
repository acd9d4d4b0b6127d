# offline_recovery_claims_lockout

**Found by** a model that used the page as a new user would.

**Symptom.** Without relays, a recovery said that the other devices had lost access. Other tabs showed the first-start
page.

**Cause.** The dialog was written once, from the response. A stopped device answered `not_initialized`.

**Fix.** The dialog follows `access_warnings`, and a device that is being replaced answers `recovery_running`.

**Test.** "a recovery without relays claims no lockout" in `tests/clients/browser-setup.test.js`.
