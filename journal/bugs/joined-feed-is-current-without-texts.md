# joined_feed_is_current_without_texts

**Found by** a model that tested the core under load.

**Promise.** CUR-1 and CUR-2 (a current device has the saved posts, and every body that its home has), and CLI-4 (`sync` succeeds only with
all feeds current). Also docs/guide/api.md: "the event stream waits at one until the feed has synced".

**Symptom.** Plain use, no fault. After `tangle feed join`, the feed has `is_current: true` from before its first post until the end of its
download. `tangle sync` prints "2 feeds current" and exits 0 while 2,700 of 3,000 texts are missing. On loopback, a feed of 20,003 posts was
current at `post_count: 520`, and an open stream sent 5,111 `post` events as `missing` and 1,001 as `awaiting_key`, so a bot gets empty texts.
The same happens if someone follows a feed before the grant has reached the home.

**Frequency.** Every run (2 of 2 of the script). 7edd28b has it too.

**Cause.** The joining device opens its channel before it has a role. The home answers `Synced { access: None, is_current: true }`, and
`Subscriptions::handle_event` (`tangle-device/src/node/subscriptions.rs:291`) sets `Progress::Current` whatever the `access`. The grant
releases the withheld posts on that channel (`tangle-sync/src/engine/channel/sender.rs:138`), and nothing returns the progress to `Syncing`
until the second `Synced`. `expects_bodies` and `expects_keys` depend on the same state.

**Fix.** When a channel that was synced without access brings posts, the feed is no longer synced, and the device opens the channel again.

**Test.** `tests/cases/joins/joined_feed_is_current_without_texts.py`.

**Cost.** A round trip, and the posts that were in flight.

**Rejected.** Waiting for the next `Synced` on the same channel: a home sends none if the access ends as it began.
