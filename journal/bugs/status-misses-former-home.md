# status_misses_former_home

**Found by** the simulator: seeds 11410105, 11410332, 12001617, 12004676, 12007102, 12016812 and 12020482 at 31b5169.

**Symptom.** A feed waited for an absent relay, and `network status` did not name it. `remove-relay` uses the same list, so it needed
no `--force` for a dead relay that had the only copy of a saved post.

**Cause.** `list_irreplaceable_relays` considered only pairs that can be homes under the present roster.

1. The dead relay and a wiped one shared a zone. After the addition of a relay in a third zone, they could no longer be homes together.
2. The feed waited for a pair of former homes, whose other relay was draining, added or removed.

**Fix.** Only the zones of settled relays rule a pair out. A home also names the former homes for which one of its devices waits.

**Failed attempt.** Naming the former homes of idle tangles too. A new home asks the others to vouch only when a device waits, so
`dead_relays_are_irreplaceable_if_their_file_had_not_reached_the_third_home` then demanded `--force` although the third home had everything.

**Cost.** `remove-relay` needs `--force` in these cases, also if the pair has saved nothing. A tangle's state has one more pointer.

**Measured.** With `--workloads sudden-absence maintenance two-homes encryption`, 20 of the seeds 0 to 699 failed in this way, and now none does.
Seed 456 takes another course now, and fails the check that a stall has a partner that is not intact. An added home waits there for the absent one
as a former home. By reading, the check counts that home as settled, and the relays do not, since another added relay has lost its disk.

**Tests.** `a_dead_relay_stays_irreplaceable_after_a_relay_is_added_in_a_new_zone` and
`a_dead_relay_is_irreplaceable_while_a_device_waits_for_it_as_a_former_home`.
