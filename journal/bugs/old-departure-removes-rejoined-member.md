# old_departure_removes_rejoined_member

**Found by** a model that tested the fixes of joins.

**Promise.** docs/specification/invites.md, Leaving before the grant arrives: "Following the feed again ends that." An unfollow keeps the role.

**Symptom.** An offline laptop leaves a feed. On the phone, which has that entry, the person joins with an invite, is made an admin, and unfollows. When the laptop connects, it gives the admin role up, and tells nobody. Every run.

**Cause.** `advance_departure` (`crates/tangle-device/src/node/invite/departures.rs`) discards the record only if the feed is followed at that moment. Its `may_lack_grant` branch does not check `feed_list.is_left`, so a follow and an unfollow that arrive together leave the record in force.

**Earlier versions.** A regression of 3a33e09: the build before it passes. Not run on 7edd28b.

**Fix.** A departure acts only while a current feed list says that the feed is left.

**Test.** `tests/cases/joins/old_departure_removes_rejoined_member.py`.

**Cost.** None.
