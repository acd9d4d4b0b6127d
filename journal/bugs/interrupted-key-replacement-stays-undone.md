# An interrupted key replacement could not be finished

- **Found by:** A model that tested the operator's tools.
- **Symptom:** After an early Ctrl-C, `network status` exited 0, the stolen key worked, and a repetition failed with "already exists".
- **Cause:** Only the new directory was written before the roster change, and the old one had no record of it.
- **Fix:** `pending-key.toml` names the new key and its directory. A repetition or `network status` continues with that key.
- **Test:** `tests/cases/operator/interrupted_key_replacement_stays_undone.py`.
- **Cost:** Two small files in the network directory.
