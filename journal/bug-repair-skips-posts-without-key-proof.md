# repair_skips_posts_without_key_proof (open)

**Found by** a model that tested `doctor --repair`.

**Symptom.** A linked device writes its first six posts of a feed offline, and one sector of the first is destroyed. The repair signs none of
the other five again. After another post, a second repair signs four, and `unsaved_count` stays 1.

**Cause**, by reading. The first record also has the device's `add_key`, and one sector covers its head and that head's copy. The later posts
then lack their key proof, so `get_author` returns nothing and `list_stranded_posts` skips them.

**Left to try.** Resolving a lost key proof against the device's own identity log, and keeping a head and its copy a sector apart.

**Test.** The case of this name, an expected failure.
