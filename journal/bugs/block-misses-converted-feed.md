# A block missed the other ID of a converted feed

- **Found by:** A model that tested the operator's tools.
- **Symptom:** A stranger with the earlier ID still got the earlier posts. An ID of the wrong kind was accepted, and had no effect.
- **Cause:** A decision names one tangle, and the two tangles of a converted feed have different homes.
- **Fix:** The command asks the relays what each ID names, and signs a decision for each tangle of the feed. A link counts only if both tangles have it, since a spammer could otherwise have another's feed blocked.
- **Test:** `tests/cases/conversion/block_misses_converted_feed.py` and `tests/cases/operator/block_resolves_ids.py`.
- **Cost:** One to three more rounds for a command. Blocks from before the fix must be repeated, and relays of 5e1c89f8 describe no ID.
