# removal_drops_post_saved_with_substitute

**Found by** a model that tested the fixes of roster changes.

**Symptom.** Two of three zones were down, so a home saved a post with a substitute in its zone. The home died, and the substitute got an
empty disk. `remove-relay` needed no `--force` for the home, and the post was lost.

**Cause.** `list_irreplaceable_relays` ignored the pairs that cannot be homes together, by their zones. But any two relays can save a post.

**Fix.** Zones exclude no pair. That replaces the rule for [a relay in a new zone](status-misses-former-home.md).

**Cost.** If two relays of one zone vanish together and nobody can vouch for them, `remove-relay` needs `--force`, also if they have saved
nothing. `network status` then warns too. Feeds stay current in that case, so its verdict now says that they "may not be".

**With the fleet log** it returned for two relays that were excluded one after the other. [fleet-log.md](../fleet-log.md#saves-that-do-not-count) has that fix.

**Test.** `tests/cases/fleet/removal_drops_post_saved_with_substitute.py`.
