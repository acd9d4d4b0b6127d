# An added relay found no voucher

- **Found by:** A model that tested roster changes.
- **Symptom:** With one home absent, a second restarted before an added third had caught up. Their feeds stayed not current.
- **Cause:** The added relay needed a current home, and the restarted one a complete partner.
- **Fix:** An added relay that has lost nothing is complete once it has fetched all relays but one, and those are complete. A relay that has run since the addition must attest that, since a new machine also looks intact.
- **Test:** `tests/cases/fleet/restart_after_add_blocks_currentness.py`.
- **Cost:** One message, under feature 12. Without a witness, the feeds wait as before.
