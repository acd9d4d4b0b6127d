# Every follower refills a substitute

Found in `bench city` with 20 relays, 1,000 emulated people and a partition of 15 s. The relays' CPU rose from 0.3 to between 3 and 7
cores, and stayed there for 10 to 45 s after healing, in three runs on a busy machine. Saves took 12 to 42 s from the healing. After
it, most of the profile was the encoding, decoding and encryption of posts, and little of it verification. So the posts were duplicates.

With all homes of a feed absent, each of ten followers uploaded its whole history of 3 MB, and downloaded up to 3 MB of it again.
With 90e0eba8, three did: one for each substitute. [city-runs.md](../city-runs.md) has the same storm from before the pacing in `engine/refill.rs`.

`answer_open` paces an upload only on a channel that is `Readiness::Stale`. 90e0eba8 accepted the channel of a stale copy with that.
Since 214224dc, `replication/quorum.rs` accepts it with `local_readiness.min(Unconfirmed)`, and `Unconfirmed` is less than `Stale`.
So no read is paced until its 2 s without votes have passed, and by then every `Open` is answered.

One value stood for two facts: whether the votes are in, and whether the local copy may be far behind. `Readiness::Behind` now is a
read of such a copy that awaits its votes, and is paced. `tests/cases/fleet/every_follower_refills_substitute.py` had 12 of 12 uploads without it.
