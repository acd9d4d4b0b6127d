# rejoin_repeats_events

**Found by** a model that tested the product through its API.

**Symptom.** After leaving and joining again, a resumed stream repeated every `post` event of the feed.

**Cause.** Deleting the feed forgot its arrival numbers.

**Fix.** The deletion stores the ID prefixes of the messages that a stream may have read. Their second arrival is a
`post_update`, except for a stream that started from 0 after the deletion.

**Cost.** Eight bytes for each such message. All messages from before the last restart count as read, so a client that
was behind gets `post_update` for them too.

**Test.** `tests/cases/events/rejoin_repeats_events.py`.

**Rejected.** Returning posts could get their former numbers, as after a repair. A client that reads an empty page
during the download would then get no event for them.
