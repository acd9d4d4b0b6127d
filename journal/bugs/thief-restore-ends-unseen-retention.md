# thief_restore_ends_unseen_retention

**Found by** a model that tested devices.

**Promise.** ERASE-3, ERASE-5.

**Symptom.** A thief deleted a post, and restored it without its text. The other device erased its copy unseen, and `undo --yes` then reported success for a post that was `missing` for good.

**Cause.** The wait for the user applied only while an erasure was the winning change. The undo checked the bytes only for such a winner too.

**Fix.** The author's withheld bytes wait for the user whatever the winner is. An undo fetches and checks the bytes whenever it selects an erasure of a post that is still withheld or missing.

**Test.** `tests/cases/devices/thief_restore_ends_unseen_retention.py`, and `a_restore_that_nobody_supplies_keeps_the_unseen_copy_and_its_undo_needs_the_bytes`.

**Cost.** The copy stays until the post is restored or deleted again.
