# split_fork_blocks_reissue

**Found by** a model that tested the fix of [longer forks](longer-fork-readmits-removed-relay.md).

**Symptom.** With the relays split evenly between two versions, `reissue-roster` reported a concurrent change.

**Cause.** A relay reserves only the successor of its own version, and the command sent one version to all.

**Fix.** Each relay is sent the successor of its own version, with one reservation ID.

**Test.** `tests/cases/fleet/split_fork_blocks_reissue.py`.
