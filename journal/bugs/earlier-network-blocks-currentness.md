# earlier-network-blocks-currentness

**Found by** a model that tested the fixes

**Symptom.** A relay of a new network never completed its disk, on a machine that had run a relay of another network.

**Cause.** The run file's roster version named no relay, so it applied to any network.

**Fix.** The file names the relay's key, and another key's version is ignored.

**Cost.** One more line in the run file.

**Test.** `tests/cases/fleet/earlier_network_blocks_currentness.py`, which its finder saw fail before the fix.
