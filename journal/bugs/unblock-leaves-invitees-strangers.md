# An unblock left some invitees strangers

- **Found by:** A model that tested the operator's tools.
- **Symptom:** If a block outlasted a restart, the people whom its subject's invitees had added meanwhile stayed strangers.
- **Cause:** A decision rechecked only its subject, and the descendants that a set in memory named.
- **Fix:** Each vouch or unblock, and each start, rechecks the stored list of admins who granted as strangers.
- **Test:** `tests/cases/operator/unblock_leaves_invitees_strangers.py`.
- **Cost:** One pass over that list in the next tick. Bytes that other invitees stored during the block stay in the strangers' share.
