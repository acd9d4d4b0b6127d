# A role in the predecessor hides a public feed's later posts

**Found by** a model that tested conversions on real processes.

**Symptom.** A follower lost all posts since the conversion, and was current.

**Cause.** A link was pending while the person had a role only in the predecessor, although anyone can read a public successor.

**Fix.** The link of a public feed is confirmed by the roots alone.

**Test.** `tests/cases/conversion/grant_hides_posts_of_converted_feed.py`.

**Cost.** Such a follower can publish only once the grant is copied.
