# port_change_loses_drafts

**Found by** a model that used the page as a new user would.

**Symptom.** Drafts and queued posts were gone after a restart of a daemon without `--api`.

**Cause.** Local storage belongs to an origin, and the port had changed.

**Fix.** The daemon records its address in `page-origin.json`, and prefers it.

**Test.** "a page and its drafts outlast restarts" in `tests/clients/drafts.test.js`.

**Cost.** If another program has the port, the daemon moves, and the drafts stay under the old origin.
