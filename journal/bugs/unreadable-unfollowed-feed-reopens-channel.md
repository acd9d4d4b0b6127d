# An unreadable, unfollowed feed reopens its channel without a delay (open)

Found by the simulator: seed 13106483 at e47660e ends as a livelock. All reads of a device fail, and it unfollows a feed of 3,809
entries. It then opens and closes that feed's channel once per round trip, and each channel costs a vote of the homes.

`Audit::flush` treats a failed read in `add_requests` as `LacksPosts`, which opens a channel. The digests match, so the channel is
delivered without a read. `finish_upload` makes the tangle due again, and the read fails again.

A fix would retry a tangle in `uploaded` after `READ_RETRY_INTERVAL`, without another upload. It was traced too late for that.

`unreadable_unfollowed_feed_reopens_channel` in `crates/tangle-device/tests/device/damage.rs` is the expected failure. With a
round trip of 40 ms, the network runs 2,649 steps in 10 s, and 213 without the read errors.
