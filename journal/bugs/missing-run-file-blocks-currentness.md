# missing_run_file_blocks_currentness (open)

**Found by** a model that tested the fix of [unseen_return_claims_current](unseen-return-claims-current.md), which causes it.

**Symptom.** One of three relays is down. A second restarts on its own data directory, but without `CONFIG.run`. No feed is current
until the absent relay is suspended, after 15 minutes by default.

**Cause.** Without the file, the relay cannot exclude a run on another volume that saved a post with the absent one. The others
therefore stop vouching for that pair.

**Why no fix exists.** Let A be absent, B restart, and C run throughout. Compare two histories of B's downtime:

1. Nothing runs.
2. A starts, and B starts on an empty volume, where C reaches neither. They save a post and stop. B's container is recreated with its own volume.

B's volume is not mounted in either, its run file is gone in both, and C gets no message in either. A refused connection does not
separate them, since a firewall or an unpublished port refuses too. So B and C have the same state, and `is_current` is wrong in the second.
Only refusing that save would help, and A and B are two relays with the post on disk, and a majority. A file in another place of the
container is lost with it. The same holds for a file that cannot be written.

**Tests.** `a_missing_run_file_hides_no_run_on_another_volume` is the second history.
`tests/cases/fleet/missing_run_file_blocks_currentness.py` is the first, and is expected to fail.
