# `bootstrap` left out feeds with two homes that never ran

- **Found by:** A model that tested the operator's tools.
- **Symptom:** With three of five relays started, about a third of the feeds never became current.
- **Cause:** The command made the stores complete, but recorded no covered pair.
- **Fix:** It marks the unreachable relays as long absent, and all their pairs as covered.
- **Test:** `tests/cases/fleet/bootstrap_leaves_feeds_not_current.py`.
- **Cost:** `bootstrap` needs a majority, since a suspension does.
