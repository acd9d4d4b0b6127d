# replay_repeats_event_of_hidden_post

**Found by** a model that tested the product through its API.

**Symptom.** A replay by one client gave another a second `post` event.

**Cause.** Only events that awaited a key counted as decided. A hidden post was sent, was shown again, and was then
deferred by the replay.

**Fix.** Every event that a reader has reached is decided, and so is every one from before the start of the process. The
stored watermark is gone.

**Cost.** A post in a gap that no stream read before a restart is sent as `awaiting_key`, and `key` follows.

**Test.** `tests/cases/events/replay_repeats_event_of_hidden_post.py`.
