# event_of_edited_reply_lacks_target

**Found by** a model that tested the core under load.

**Promise.** API-3 and API-4: a client that follows events ends with every post's present state.

**Symptom.** Plain use, no fault. A device follows a public feed of at least 1,024 entries while a stream is open. Both events of an edited
reply have `state: "edited"` and `reply_to: null`, and no later event corrects that. A read of the post has its `reply_to`.

**Frequency.** Every run (2 of 2 of the script, and once on loopback with 20,000 posts). 7edd28b has it too.

**Cause.** The download is headers first. The edit's text is a part, which travels with its header, but the original body, which has
`reply_to`, comes later. `render_text` (`tangle-device/src/view/reader.rs:135`) replaces `Missing` by `Edited` or `Hidden`, so `is_awaited`
(`view/events.rs:56`) does not hold the event back. `waits_for_bodies` is set, so `read_content` (`reader.rs:67`) does not watch the entry
either, and its body is no late arrival. A load with eviction and unfollowing also got such a `post_update` in a members-only feed, once.

**Fix.** A post that is shown as edited or hidden without its original is watched, so the original's arrival sends a `post_update`.

**Test.** `tests/cases/events/event_of_edited_reply_lacks_target.py`.

**Cost.** One more event for such a post.
