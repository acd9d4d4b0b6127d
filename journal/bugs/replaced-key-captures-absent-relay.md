# A replaced key captures an absent relay (open)

A relay that is down while the operator key is replaced still obeys the earlier key when it returns, until it meets a peer. That much is forced.
But if the earlier key gives it a roster of a higher version meanwhile, it keeps that roster after it meets the others. It then refuses the present key.
`network status` succeeds, shows it as `unreachable: the peer closed the connection`, and names no fork. One such relay of four shows that, and so do two of five.

In two runs with two of five, a device connected to the captured relays first. It was not current 8 s after the sides had met. In the run whose whole status was read, the
other three relays were excluded and the log had no leader. The status advised `network bootstrap` and `remove-relay --force`. `network reissue-roster` ended it in the run whose result was read.

`offer_roster` in `node/roster.rs` compares versions first, so the captured relay ignores the lower roster although that has a further key change.
The other relays drop the higher roster for its lack of that change, before `record_fork`. A roster with more key changes could outrank any version,
as it does in `enrolment.rs`.

`tests/cases/fleet/replaced_key_captures_absent_relay.py` is the expected failure.
