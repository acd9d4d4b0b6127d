# repair_skips_posts_without_key_proof

**Found by** a model that tested `doctor --repair`.

**Symptom.** A linked device writes its first six posts of a feed offline, and one sector of the first is destroyed. The repair signs none of
the other five again. After another post, a second repair signs four, and `unsaved_count` stays 1.

**Cause.** The first record also has the device's `add_key`, and one sector covers its head and that head's copy. The later posts
then lack their key proof, so `get_author` returns nothing and `list_stranded_posts` skips them.

**Fix.** A signature covers only the post's ID, which the entry keeps. The repair verifies it with each local key. Incomplete and held posts
are now sorted together, by timestamp and known parents, and each is listed once: without a key proof all descendants are incomplete, and
one that a later post completes is both. A discarded post is no longer submitted if the repair's own posts have completed it.

**Rejected.** Matching the key proof's two-byte hint against the identity log could sign another person's text.

**Tests.** The case of this name, and the two tests `a_repair_*_with_a_lost_key_proof*` in `crates/tangle-device/tests/device/damage/repairs.rs`.
