# composer_discards_input

**Found by** a model that used the page as a new user would.

**Symptom.** Reply discarded a rewrite, and a change of feed discarded the files.

**Cause.** The draft had room for one edit, and the files belonged to the form.

**Fix.** The stored draft has the files, and the rewrites by post.

**Test.** "a rewrite outlasts a reply" in `tests/clients/drafts.test.js`.
