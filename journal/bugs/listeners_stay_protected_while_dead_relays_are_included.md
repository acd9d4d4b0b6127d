# listeners_stay_protected_while_dead_relays_are_included

**Found by** a model that reviewed the design after the city's run.

**Symptom.** While the fleet log had no leader, no listener dropped SYNs, and devices redialled a refusing one every 300 ms.

**Cause.** Each relay that lacked a link to an included one opened its listener for that, and only a leader excludes the dead. A device backed
off only after a refusal that followed a handshake.

**Fix.** Only a relay that starts, or an excluded one that lacks an included one, opens its listener. A device [backs off](../reconnect-loops.md), with jitter, after
every failed attempt.

**Cost.** A link between two saturated, included relays returns only when a SYN gets through, or once one end is excluded. After an outage, a device
in the foreground takes up to 1 s for its next attempt instead of 0.5 s, and up to 4 s if its connections were accepted and closed.

**Tests.** The one in the title, `only_the_excluded_end_of_a_cut_link_expects_relays` and `gateway_backs_off_with_jitter_after_every_kind_of_failed_attempt`. The
last replaces `gateway_backs_off_from_unreachable_relays_only_in_the_background`, which required over 100 attempts a minute.
