# A thief of the operator key locked out the backup key

- **Found by:** A model that tested the operator's tools.
- **Symptom:** The thief added two relays and removed the real ones. Every command of the backup key adopted that roster, and found no relay.
- **Cause:** A key change was a successor of the newest roster, and needed its majority and its log.
- **Fix:** `create-key operator --keep-relay` signs the key change and the named relays in one roster, without the log. `reissue-roster --force` keeps the directory's relays if the adopted roster has no reachable one. See [key recovery](../key-recovery.md).
- **Test:** `tests/cases/operator/operator_thief_locks_out_backup_key.py` and `backup_key_readmits_named_relays.py`.
- **Cost:** One option, and a list of former relays in `roster.toml`.
