# stopped_homes_get_no_substitute_copy

**Found by** a model that tested the core.

**Symptom.** Three homes got SIGTERM 5 s apart, and a feed of 100 kB was unreadable until one returned.

**Cause.** After a clean shutdown no substitute copied for 10 s, although it acted and only one copy was left.

**Fix.** An acting substitute copies at once. [last-copies.md](../last-copies.md) has the rule.

**Cost.** A restart beside an absent relay copies the tangles that the two share.

**Tests.** The case, and `a_clean_shutdown_beside_an_absent_home_delays_no_copy`.
