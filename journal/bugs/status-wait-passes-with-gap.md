# The status passed while saved posts had no reachable copy

- **Found by:** A model that tested the operator's tools.
- **Symptom:** `network status --wait` exited 0 with a gap in the fleet log. It also passed while a flapping home was still excluded.
- **Cause:** Only the text of the verdict looked at gaps and irreplaceable relays, and a damped relay counted as settled.
- **Fix:** The [stop rule](../stop-rule.md) fails for each of the three.
- **Test:** `tests/cases/operator/status_wait_passes_with_gap.py` and `the_status_waits_for_a_damped_relay`.
- **Cost:** The check waits up to 10 minutes for a relay that has stopped often within an hour, and fails while two relays are silent.
