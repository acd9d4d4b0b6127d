# addition_in_new_zone_blocks_removal

**Found by** a model that tested the fix of [status_misses_former_home](status-misses-former-home.md), which exposed it.

**Symptom.** One relay died, and two were added within seconds. `remove-relay` demanded `--force`, although no other relay was down or had a new disk.

**Cause.** The added relays [cannot vouch for each other](two-additions-block-currentness.md), so each kept a gap for the other and the dead one.

**Fix.** An added relay ignores such a gap in its status if the partner is an available, added relay that has lost no post, and a witness has
run since its own addition. A loss before the witness started is a gap that the witness reports. The rule for currentness is unchanged.

**Limit.** The command still needs `--force` if the dead and the two added relays can be all homes of a feed, or, by reading, if all witnesses restart.

**Tests.** `tests/cases/fleet/addition_in_new_zone_blocks_removal.py`, `a_dead_relay_stays_replaceable_after_two_concurrent_additions` and
`a_dead_relay_is_irreplaceable_if_its_added_partner_has_a_new_disk`.
