# every_relay_learns_a_view_one_delay_after_the_leader

**Found by** a model that traced `partition_collapses_loaded_fleet`.

**Symptom.** On saturated relays, each inclusion took 4 s to commit and 3 to 6 s more to reach all relays, and most returning relays waited 15 s for theirs.

**Cause.** A learner asked for a view only after an announcement, which waits behind posts. The leader replaced voters for their zones while the returning relays
still dialled, and can propose no view meanwhile. And every relay counted as stalling, since all iterations were long.

**Fix.** The leader sends each view to all relays, ahead of their posts. It changes no voter for its zone while an inclusion waits for links. In a congested fleet,
a stall counts only from the 1.5 s at which the others take it for a silence.

**Tests.** The one in the title, `no_voter_changes_for_its_zone_while_an_inclusion_waits_for_a_link` and `in_a_congested_fleet_only_a_silence_is_a_stall`.

**Cost.** One message to each relay for each view, in place of a request and its answer. The voters' zones stay uneven while a relay is excluded for a cut link.
