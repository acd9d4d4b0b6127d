# A minority stayed current under an old roster

- **Found by:** A model that tested roster changes.
- **Symptom:** Two of five relays called feeds current without saved posts, if the others failed by "unreachable".
- **Cause:** Only timeouts ended the confirmation of a roster.
- **Fix:** It ends whenever fewer than half of the relays are connected. The error cannot decide, since a firewall rejects like a stopped relay.
- **Test:** `tests/cases/fleet/unroutable_majority_claims_current.py`.
- **Cost:** With a majority stopped, no feed is current.
