# key_revocation_downloads_left_feed

**Found by** a model that tested the product through its API.

**Symptom.** Revoking an unrelated app downloaded a left feed again, and repeated its events.

**Cause.** Every feed that was ever followed was synced to check whether it needs a key notice.

**Fix.** A deleted feed is skipped if a key that is still live has left it, as for `--cascade` and `undo`.

**Cost.** A person who was granted a role there after leaving posted no notice, until the fix was
[narrowed to app keys](left-feed-gets-no-key-notice.md).

**Test.** `tests/cases/keys/key_revocation_downloads_left_feed.py`.
