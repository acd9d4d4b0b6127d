# A fleet that does not amplify a shortage of CPU

## The problem

[The whole city](whole-city.md) collapsed when a few relays were short of CPU, and stayed so without its devices. Each reaction to a late relay cost the others more than that relay's work.

| Reaction | Its cost |
| --- | --- |
| An exclusion, and an inclusion seconds later | A view every 2 s. Checkpoints stalled, and each vote then walked all views |
| Substitutes for the feeds with two absent homes | Up to 3 MiB/s into each relay, without a limit at the sender, and without any for a feed with a new post |
| A slow relay sheds its devices | One second of stolen CPU moved 10,000 devices and 280,000 channels at once |

## Ranking

| Option | Verdict |
| --- | --- |
| A table of rankings inside `Placement` | Not built. It is shared between threads, and a cache miss costs about as much as the filter below |
| The first 12 relays of each tangle, in its state | Not built. A gateway has 280,000 subscriptions, and only 3% of them need more than their homes |
| The cached homes go into `Intervals`, which skips to the last view that changed one of the relays that it examined | Kept. A vote ranks no relay, and costs a binary search for each change of its own homes |
| One pass without branches finds about 12 relays above a threshold | Kept. If those do not span three zones, all relays are ranked |
| AVX-512 for that pass | Not built. It needs `unsafe` or a further library, for about 4 µs of a reconnect |

| Nanoseconds for an uncached selection, in three runs on a busy machine | Before | After |
| --- | --- | --- |
| 200 relays | 1,311, 1,415, 1,382 | 707, 647, 635 |
| 1,000 relays | 3,943, 5,006, 4,877 | 1,797, 1,236, 1,658 |

A stamp used to list its copies of all 200 stores, and now lists those of the tangle's holders. A listing visited all tangles, and offered every substituted one again.
It now visits those of the changed relays. Each relay announces each view, and each announcement had repeated all waiting reads.

## Copies

| Option | Verdict |
| --- | --- |
| Lower rates in bytes a second | Not built. A byte's cost varies tenfold with the cache and the machine, and the sender has no say |
| Fewer concurrent copies | Not built. One copy of 3 MB is half a second of a thread |
| A fixed number of bytes for each idle second | Built first. It needs no control loop, but a relay with an eighth of the CPU gave copies 98% of its spare time, and each step of a save met a chunk |
| That rate, adjusted so that the loop stays a quarter idle | Kept |
| Windows of the usual size | Several senders each sent 256 KiB at once. With 64 KiB, the slowest save fell from 222 to 67 ms |
| No limit for a copy that a save needs | Built first. With a tenth of the relays down, a lost zone leaves 12% of the feeds with one home. That is about 600 such copies a second, or twice the fleet's threads |
| Those go first, and one after the other | Kept. A single one takes 1.2 s instead of 0.6 s |

`crates/tangle-relay/tests/fleet/background_copies.rs` runs in virtual time, where a frame costs 10 µs and 200 ns a byte at both ends. Two of six relays die, and 12 feeds of 2 MB get two
substitutes. "Unpaced" is the same build without a measured idle time. Each figure is from the one deterministic run.

| Scenario | Unpaced | Paced |
| --- | --- | --- |
| Slowest save in another feed; all copies | 498 ms; 9.1 s | 66 ms; 10.5 s |
| The same with two relays at an eighth of the speed | 4.4 s; 63 s | 0.53 s; 77 s |
| Three saves in the large feeds, during the copies | 4.1, 0.3, 0.4 s | 1.3, 1.2, 0.8 s |
| A post in all 12 at once: slowest other save; those saves | 639 ms; 11.5 s | 112 ms; 8.5 s |

A reader of such a feed waits for no copy: the remaining home is complete, and the substitute only confirms the view. A writer waits for one copy, since a receipt covers the post's past.
The virtual network computes heartbeats, so these tests do not show a saturated relay that loses its links.

## Views

The damping of inclusions allowed four free exclusions an hour, and about eight in all, for each starved relay. The relay itself knows better whether it will stall again, so it
now withholds `is_caught_up` after its second stall in a minute. That needed no new message. A first stall is free, so that one pause costs no inclusion.

An exclusion needed most of the *reporting* voters, and a leader that wakes from a pause is the only one. We expected it to exclude everybody else, but no test showed that.
Requiring a quorum of reports then caused it: voters that had stalled together found each other first, and agreed that they missed the rest. A leader now excludes nobody until it has dialled all.

In a saturated fleet of 40, restarted relays were not included for minutes. They waited for a moment in which no relay's offers were open, and each view added some. Each relay's inventory
now counts once it has been fetched. A relay that catches up also has the higher minimum rate, since substitutes do its work meanwhile.

In virtual time, the stalls of three relays in ten caused 70 views before, and 18 now.

A cut link counts only against an end that is behind. We did not lengthen its delay under load, since that would also delay the repair of a real cut.

## Churn and healing without CPU time

`bench churn` had missed its target of 1.5 times the healthy p99. Its workload in virtual time, with 10 ms round trips, gives a p99 of 37 against 34 ms with 40 relays, and 34 against 34 ms with 120.
So the protocol adds no round trip, and the miss is CPU time. With 120 relays the fleet log had about a third of that: each relay's announcement of each view made every relay
walk all peers several times, in a tree of 32-byte keys. Those announcements now wait for the next tick, and the peers are in a hash table.

After a partition of 15 s among 20 relays, with real devices and small feeds, every save, delivery and reconnect ended within 0.5 s of healing. That does not explain the 94 s of an earlier city run.

## Moving devices

A slow relay sheds 64 devices in its first tick, and a quarter of all so far on top in each later one. It stops 1.2 s after its last delay.

Pacing the channels' moves was not enough. With 2 million idle devices on 200 relays, a tenth of the relays had stolen CPU time, and gateways reopened 4 million channels. That made 29% of
the relays slow, and repeated every 32 s. A tangle now leaves a slow home only for a follower in the foreground, and at most once a minute. The price is that a device which comes to the
foreground keeps a slow home until the gateway next looks at its routes. No run on many machines has measured this change.

A gateway that is cut off has its devices dial three included relays. It does so only while it is excluded, or reaches at most a tenth of the fleet: the 800,000 devices of
a larger side would overload the rest. The three follow from the device's key, and a device moves to an address once in 10 s. With random ones, devices would never stop moving if every relay were isolated.
A reconnect to an isolated gateway took 5.6 s in virtual time, and takes 0.5 s.
