# busy_tab_repeats_sent_draft

**Found by** a model that tested the clients.

**Symptom.** Of 111 posts that a script typed into two tabs without pauses, with browser kills, 6 did not appear as typed.

**Cause.** Repeating that workload showed three:

- A kill reverted local storage (browser_kill_loses_queued_post, fixed).
- A tab closed before it had stored a file. The post is then offered with that reason, as intended.
- Each of Chromium's processes caches local storage. A tab that handles input before it gets another tab's write still has the
  sent draft, with its text and files.

**Fix.** A draft has an ID, which its post keeps. Each tab remembers the first post of each ID, and removes that post's text and files
from a later draft or post with that ID. The sender first handles its queued `storage` events.

**Limit.** If the busy tab's text neither starts nor ends with the sent one, it is published as that tab showed it.

**Rejected.** Changing drafts only in transactions of IndexedDB. Those are asynchronous, so a closing tab could lose text.

**Tests.** `tests/cases/page/busy_tab_repeats_sent_draft.py`, and the last test of `tests/clients/draft-storage.test.js`.
