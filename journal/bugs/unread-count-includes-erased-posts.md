# unread_count_includes_erased_posts

**Symptom.** Deleted, removed and hidden posts counted as unread.

**Fix.** They are subtracted. That count visits the unread entries or the changed messages, whichever are fewer, and is cached until the marker
moves or a post other than a message arrives.

**Test.** The case of this name.
