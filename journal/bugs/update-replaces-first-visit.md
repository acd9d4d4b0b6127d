# update_replaces_first_visit

**Found by** a model that fixed the page, when the test below failed in 2 of 4 runs.

**Symptom.** An update of the browser app could take over while the tab of the first visit was open.

**Cause.** The service worker did not control that tab, so the browser saw no user of the old version.

**Fix.** It claims the open tabs when it is activated.

**Test.** "an update installs only when whole" in `tests/clients/browser.test.js`.
