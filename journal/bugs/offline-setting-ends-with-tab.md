# offline_setting_ends_with_tab

**Found by** a model that used the page as a new user would.

**Symptom.** The device went online when another tab took it over.

**Cause.** Only the worker knew the setting.

**Fix.** Each tab keeps it in session storage, and its worker opens the device with it.

**Test.** "the device stays offline" in `tests/clients/browser-tabs.test.js`.
