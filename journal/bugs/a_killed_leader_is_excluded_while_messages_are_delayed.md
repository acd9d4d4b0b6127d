# a_killed_leader_is_excluded_while_messages_are_delayed

**Found by** the city's run that did not recover, a model that reviewed the design, and a model that slowed the disks.

**Symptom.** With 0.5 s for each message or each fsync, the fleet log kept no leader. Dead relays stayed included, and two
failures 15 s apart blocked a feed.

**Cause.** The election and quorum timeouts were fixed at 1 s, and even heartbeats waited for the log's writes. With all relays
connected, 5 s without a leader also replaced the log, which started the election again.

**Fix.** [The timeouts back off](../election-backoff.md), heartbeats overtake writes, and a log whose voters are all available is
not replaced for 320 s. The leader lists the cut links once a tick, instead of at each input.

**Cost.** After repeated elections, a leader whose disk hangs is replaced later, until the timeout has halved again. Without them it
takes 1 s more than before. A cut link's end is excluded up to 0.5 s later.

**Tests.** The former expected failure, `tests/fleet/delays.rs` of `tangle-fleet`, and the case `slow_disks_leave_log_without_leader`.
