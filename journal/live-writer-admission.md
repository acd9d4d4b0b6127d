# Admitting the past of a live writer's post

**Problem.** A home takes a revoked key's posts only from a member, or within a grace period. A follower of a public feed has no role. When
it carried a live writer's post whose past had a removed writer's post, the home acknowledged both and omitted both. They arrived only when
a member connected, which breaks promise 5. `tests/cases/keys/follower_upload_omits_valid_posts.py` shows it.

**Rule.** A post whose key can still write admits its causal past, from any uploader. The holder of that key could upload the same posts
itself, so a thief gains nothing.

| Option | Result |
| --- | --- |
| Take all valid posts from followers | A thief uploads for ever through a new identity |
| Authorize the whole upload on a fork of the graph | Exact, but verifies up to 32 MiB on the node's thread for any stranger |
| **Verify only each live writer's last post in a chunk** | One signature for each such author. Chosen |

Ancestors come first in a stream, so the refused posts wait in memory, as they did for receipts. Three cases needed more:

- A key that the feed does not know yet is checked in an identity log that is built from the feed's posts and the chunk's.
- A writer whose grant comes in the same upload has no role until that commits. Any grant then reopens the channel.
- If the ancestors were omitted in an earlier upload on the same channel, the live writer's post reopens it.

**Found on the way.** Taking a receipt's past returned the other deferred posts to the chunk, where only that chunk's authors were checked.
And a chunk without a restricted author never looked at the deferred posts. Uncovered posts now stay deferred.

**Limits.** A past with more than 32 MiB of revoked keys' posts before the first live one still waits for a member. So does a new key's first
post if its `add_key` is in an earlier chunk. A revoked device without a grace period now gets its refusal at the end of its upload, or
after 32 MiB, instead of at the first chunk.
