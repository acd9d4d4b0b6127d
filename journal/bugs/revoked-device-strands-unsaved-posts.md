# revoked_device_strands_unsaved_posts

**Found by** a model's fuzzer of devices.

**Promise.** SAVE-7, STORE-2, CUR-4.

**Symptom.** Damage took another member's saved post on a phone that was then revoked. Its intact unsaved posts were never uploaded, and the status blamed the relays.

**Cause.** A revoked key cannot fetch the ancestor, and a channel sends only log entries.

**Fix.** A device without full read access uploads its stranded posts from their second copies, which have all parent IDs. It discards them once three relays have signed. Letting the key fetch the ancestors was rejected: a thief could name any post as a parent, and read its past.

**Test.** `tests/cases/devices/revoked_device_strands_unsaved_posts.py`, and `a_revoked_device_uploads_the_unsaved_posts_whose_saved_ancestor_it_has_lost`.

**Cost.** None on the wire. Such a post travels with at most 400 KiB of its files, and only within the grace period. Otherwise it stays unsaved.
