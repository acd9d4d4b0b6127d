# replay_repeats_event_of_edited_post

**Found by** a model that tested the product through its API.

**Symptom.** A replay by one client gave another a second `post` event.

**Cause.** The replayed post was `awaiting_key` because of a later edit, so its event, which had been sent, was
deferred.

**Fix.** An event is deferred only if the message itself awaits its key.

**Cost.** If a readable message arrives together with such an edit, its event is sent at once as `awaiting_key`, and
`key` follows.

**Test.** `tests/cases/events/replay_repeats_event_of_edited_post.py`.
