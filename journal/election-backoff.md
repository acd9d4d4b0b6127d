# Elections under delay

## The problem

An election needs two round trips and two writes in a row. The timeout was 1 s, so with 0.5 s for a message or an fsync, the next election
started first. A fleet without a leader excludes nobody, which an overloaded one needs most.

## Options

| Option | Result |
| --- | --- |
| A longer fixed timeout | Moves the limit, and a silent leader's exclusion would miss its 2 s. Not built. |
| No timeout while the connections are alive | A leader whose disk hangs would stay for good. Not built. |
| A timeout from measured round trips and writes | An idle fleet measures no writes, and nobody measures the other voters' disks. Not built. |
| Double the timeout with each repeated election, as PBFT does | Chosen. It needs no message, so earlier releases can be voters too. |

The library's timeouts are fixed, so it gets one tick in `factor`, and the leader sends its heartbeat in the others. A voter's ticks do not count
while it has no leader and its own write runs. Elections without a reachable quorum do not count, or a partition would slow the healing.

The log's writes still share the store's commits. They wait for at most the running commit and their own, and a separate file would be a new format
with its own rollbacks. Only heartbeats and pre-votes overtake them, since those promise nothing.

## Measurements

The virtual seconds until two killed relays of ten, one of them the leader, are excluded. A slow core runs the log once in each delay.

| Delay | Network | Disk | Core |
| --- | --- | --- | --- |
| 0.5 s | 6.3 | 4.9 | 9.0 |
| 2 s | 18 | 18 | 37 |
| 5 s | 75 | 69 | 94 |

These connections never time out. Real ones end after 2 s of silence, or 8 s in a congested fleet.

## What failed

The log's replacement after 5 s without a leader cut the longer elections short. The first remedy waited longer while most voters saw a quorum. The
exhaustive search found five sequences in which two removed voters made up that majority, and the log stayed dead. Now as many voters as the roster calls for must
be available, and none may have lost its quorum.

Three tests of the relay failed only because their traces shifted. Of six seeds of the network, they failed for one, one and five with the change switched off.
One was [a bug](bugs/listing-defers-requested-copy.md). `a_substitute_that_reaches_the_homes_finishes_a_long_copy_for_a_save` counted the rightful
handoffs 2 s after the save, and now counts them at the save. In `a_save_that_needs_a_copy_overtakes_the_other_copies`, the substitute's pacer gave the awaited copy 1 MB/s.

## Messages ahead of posts

Raft's messages, the reports and the views overtake a link's queued posts. An announcement must not, since it tells that the posts of the earlier views have arrived. And nothing may
overtake the announcement of a new member or log, because a Raft message does not name its sender: it would count for the previous member. The kernel's buffer is still ahead of them: in `the_leader_stays_while_posts_fill_the_queues_of_its_links`, the leader now stays at 300 kB/s, but not yet at 150.
