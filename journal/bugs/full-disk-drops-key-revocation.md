# full_disk_drops_key_revocation

**Found by** a model that reviewed the code.

**Symptom.** A member received a key revocation while its disk was full. It later served the feed to a device that the
revoked key had paired.

**Cause.** Reactions to a commit were closures in memory, and one that failed was logged and dropped. The copy of a
linked `revoke_key` into its identity log failed on the store's write error, although the feed's posts were accepted. A
crash between a commit and its reactions lost them too, on devices and relays.

**Fix.** The copy skips the write and capacity checks, so on a device it shares the commit of the feed's posts. A step
that fails with a store error is repeated on a timer, without holding up other steps. The store records each tangle's
first unprocessed control post in that post's commit, and a node repeats its reactions from there at the start. A scan
of all feeds, once for each store, copies what an earlier release dropped.

**Rejected.** Putting failed steps among the parked ones would block their tangle, and delay every commit, for as long
as a read error lasts. Replaying all reactions from index 0 for the upgrade would bring back delivered revocations and
dismissed warnings, so the scan only copies revocations.

**Cost.** A commit with a control post has one more small value, whose deletion joins a later commit. The first start
after the upgrade reads the control posts of every tangle: a device before it starts, and a relay in the background. The
store's format version is unchanged.

**Test.** `tests/cases/keys/full_disk_drops_key_revocation.py`, and `crates/tangle-device/tests/device/reactions.rs` for the
crash and the upgrade on both kinds of node.
