# follow_loses_to_concurrent_unfollow

**Found by** a model that tested the clients.

**Symptom.** `feed follow` on a device that had not received an unfollow reported success, and the unfollow won.

**Cause.** The device wrote no entry for a feed that its copy of the list followed already.

**Fix.** A follow that the user asks for always writes an entry.

**Cost.** One post in the feed list for each repeated follow or import.

**Test.** `tests/cases/storage/follow_loses_to_concurrent_unfollow.py`, and
`a_repeated_follow_beats_an_unfollow_that_has_not_arrived`.
