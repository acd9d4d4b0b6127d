# A block that failed with "no relay answered" took effect

- **Found by:** A model that tested the operator's tools.
- **Symptom:** With full disks, the command exited 1, and all relays applied and kept the block.
- **Cause:** A relay merges a decision at once, and answers after the commit.
- **Fix:** The command says that the decision may apply. Refusing it would leave a network with full disks unable to block the cause.
- **Test:** `tests/cases/operator/failed_block_takes_effect.py`.
- **Cost:** None.
