# frozen_tab_blocks_others

**Found by** a model that used the page as a new user would.

**Symptom.** No tab got an answer while the one that ran the device was frozen.

**Cause.** Its worker kept the lock.

**Fix.** A tab ends its worker on `freeze`, and starts another on `resume`.

**Test.** "another tab takes over from a frozen one" in `tests/clients/browser-tabs.test.js`.
