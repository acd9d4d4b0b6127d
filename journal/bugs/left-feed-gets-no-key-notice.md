# left_feed_gets_no_key_notice

**Found by** a model that read the fix of [key_revocation_downloads_left_feed](key-revocation-downloads-left-feed.md).

**Symptom.** A person left a feed, and was granted a role there again. Revoking their stolen laptop posted no notice in it, and
`--cascade` left the laptop's accomplice in place.

**Cause.** Every deleted feed that a live key had left was skipped. Only its posts show a new role.

**Fix.** It is skipped only for app keys that lack it in their scope. A device that finds a role there remembers that when it deletes
the feed again, so that `undo` and a repeated `--cascade` look it up.

**Cost.** Revoking a device makes each of the person's devices download every left feed once more.

**Test.** `a_cascade_and_its_notice_reach_a_left_feed_with_a_new_role`.
