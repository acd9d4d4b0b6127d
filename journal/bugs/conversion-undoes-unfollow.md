# An absent device follows a converted feed that its person has unfollowed

**Found by** a model that tested conversions on real processes.

**Symptom.** A phone that was off during the conversion and the unfollowing made both devices list the feed again.

**Cause.** It followed the successor as soon as the notice arrived, before the feed list had.

**Fix.** While a relay is expected, the other tangle is followed only once the feed list has synced. Without one, the follow is
provisional until then. A successor that was still pending is unfollowed with its predecessor.

**Test.** `tests/cases/conversion/conversion_undoes_unfollow.py`, and
`a_conversion_from_a_peer_undoes_no_unfollow_of_another_device`.

**Cost.** The feed is not current during that wait. After a provisional follow, the other devices list the feed for a moment.
