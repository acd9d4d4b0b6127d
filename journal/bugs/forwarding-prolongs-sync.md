# forwarding_prolongs_sync

**Found by** a model that read the code. Both cases were then reproduced with 100 live posts a second, and did not end while those went on.

| Wait | Cause | Fix |
| --- | --- | --- |
| A sync with a peer ticket | It needed a moment without unacknowledged bytes | A busy channel must reach two successive targets, each the log's length at its start |
| A round on the local network | It needed a moment without uncommitted posts | It asks the peer for `Synced`, as it did in the middle of a stream. A peer of 90e0eba8 cannot be asked |

**Tests.** The first two of `crates/tangle-device/tests/device/forwarding.rs`, which failed before the fix.
