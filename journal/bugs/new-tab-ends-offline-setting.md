# new_tab_ends_offline_setting

**Found by** a model that tested the page.

**Symptom.** A tab that opened while the only other one was frozen went online, and uploaded a post that was written
after "Go offline".

**Cause.** The setting was in each tab's session storage, and a new tab learned it only from a running worker.

**Fix.** It is in local storage. Each tab holds a shared Web Lock, and a new tab clears the setting only if no tab holds
it.

**Test.** `tests/cases/page/new_tab_ends_offline_setting.py`.

**Rejected.** A lock that is held only while offline: a frozen tab could not release it after "Go online".

**Cost.** None.
