# frozen_tab_voids_recovery_phrase

**Found by** a model that tested the page.

**Symptom.** The 24 words became invalid if the tab was frozen while the person recorded them.

**Cause.** The unconfirmed identity was in the worker's memory, and a freeze ends the worker.

**Fix.** The tab keeps the seed, the name and the network in memory, and the confirmation creates the identity from
them. It can be repeated.

**Test.** `tests/cases/page/frozen_tab_voids_recovery_phrase.py`, and "a confirmation can be repeated" in
`tests/clients/browser-setup.test.js`.

**Cost.** The identity is computed twice.
