# A hung home and a new disk blocked currentness

Found by a model that tested the core. If one home hangs and a second is wiped before the first is excluded, their feeds are not current until the first returns or is removed.
The third home cannot tell this from a cut behind which the two saved a post, so [relays.md](../../docs/specification/currentness.md) states it as a limit, for faults within 2 s.

**Cause.** The exclusion began only when the connection timed out, up to 2 s after the hang, so the limit was longer than stated.

**Fix.** The [fleet log](../fleet-log.md) takes a relay for lost after 1.5 s of silence, and a silent leader has no rank in the election.

**Not built.** A relay could announce that it is about to sign receipts. That would help only an idle fleet.

**Tests.** `tests/cases/fleet/hung_home_and_new_disk_block_currentness.py`, and `a_disk_that_is_lost_two_seconds_after_a_home_hangs_blocks_no_feed`.
