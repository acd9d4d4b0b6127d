# busy_tab_repeats_sent_draft

**Found by** a model that tested the clients. Open.

**Symptom.** Of 111 posts that a script typed into two tabs without pauses, with browser kills, 6 did not appear as typed.

**Cause.** Repeating that workload showed three:

- A kill reverted local storage (browser_kill_loses_queued_post, fixed).
- A tab closed before it had stored a file. The post is then offered with that reason, as intended.
- Each of Chromium's processes caches local storage. A tab that handles input before it gets another tab's write still has the
  sent draft, with its text and files. This is the open bug.

**Not tried.** Changing drafts only in transactions of IndexedDB. Those are asynchronous, so a closing tab could lose text.

**Test.** `tests/cases/busy_tab_repeats_sent_draft.py`, which is expected to fail.
