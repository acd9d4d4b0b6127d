# erasure_keeps_texts_in_page

**Found by** a model that tested the page.

**Symptom.** After an erasure, the posts, feed names and open dialogs stayed in each tab's document until a reload.

**Cause.** The setup page only hid them.

**Fix.** The page removes them when its identity is gone or has changed.

**Test.** "an erasure leaves no text, name or dialog in any tab" in `tests/clients/browser-setup.test.js`.

**Wrong guess.** That a failure of `deleteAllDrafts` skips the erasure. It catches every error of IndexedDB, and
removing from local storage cannot fail in a page that has loaded.

**Cost.** None.
