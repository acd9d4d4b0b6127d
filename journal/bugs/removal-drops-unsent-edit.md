# removal_drops_unsent_edit

**Found by** a model that tested the page.

**Symptom.** An admin's removal of a post silently dropped the rewrite that its author had typed or queued.

**Cause.** The page treated a removal like the author's own deletion.

**Fix.** A removal drops only the unchanged copy of the text in the input.

**Test.** "a typed rewrite outlasts an admin's removal of its post" in `tests/clients/drafts.test.js`.

**Cost.** The rewrite stays in the author's browser until it is sent or discarded.
