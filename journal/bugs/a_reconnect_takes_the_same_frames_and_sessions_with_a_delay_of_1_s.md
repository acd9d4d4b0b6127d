# a_reconnect_takes_the_same_frames_and_sessions_with_a_delay_of_1_s

**Found by** a model that reviewed the design after the city's run.

**Symptom.** After a lost zone, each gateway admitted only 50 to 70 sessions a second, and homes asked for the same votes again and again.

**Cause.** Fixed times stood for events. A vote was late after at most 0.8 s, was dropped if it came 0.5 s early or waited for the disk, and was requested again each second.
A setup that took over 0.5 s counted as saturation, even if it had only waited for a write's turn.

**Fix.** [Requests that are outstanding at most once, and the transit time](../delayed-reads.md).

**Tests.** The one in the title, and `the_transit_time_does_not_lower_the_rate_of_setups`.

**Cost.** Protocol feature 49 and the message `VotesRefused`. Votes that no read needed stay in memory until later ones replace them, which takes up to 6 MB.
