# Live posts beside a backlog

**Problem.** During a million-post download, a live post in another feed took 171 ms at p99, against 10 ms when idle.
`tangle-lab bench new-device` measures it, with `--megabits-per-s` for a slow link. The machine was shared, so stages were
found with temporary timestamps on each live post, and the window was tuned on the virtual network.

## The queues

| Queue | Evidence | Change | Its own gain |
| --- | --- | --- | --- |
| The link and the gateway | The window counted committed bytes and was at least 512 KiB, so each commit released a burst | Credit follows received bytes, within a delay-based window | Virtual 100 Mbit/s, worst of one and four backlogs: from 69 and 123 ms above idle to 17 and 11 |
| The event stream | A stream of one feed advanced 128 entries of any feed for each wake-up | It skips another feed's run in one step | Not measured alone |
| Job results | The loop applied every ready result first, for up to 42 ms of CPU | Results of long jobs wait, and are applied 1 ms at a time | A loss by itself; see the next row |
| The receiver's socket | After that change, one 64 KiB read alternated with each 3 ms result | The sockets are emptied first, and a window that the store limits shrinks | From the relay's commit to arrival, p50 / p90: from 17 / 71 ms to 4 / 9 |
| The verification pool | Live posts already had their own queue and thread: 0.8 ms at p50 | None. Backlog threads at `nice` 10 showed no clear gain in three pairs of runs, and were not kept | |
| The sender's socket | `TCP_NOTSENT_LOWAT` and live-first scheduling were in place | None | |
| Group commit | 9 / 21 ms at p50 / p90: the commit in flight, the post's own, and a result of about 3 ms before each hand-over | None | |

All changes together, with the faster ingest of the same period, in three alternating runs on an idle machine. Each cell
is the median p50 / p99 in ms, with the range of the p99. The first run after the change had the most interference from
the host.

| Transfer | Idle | Before | After |
| --- | --- | --- | --- |
| A million posts down, loopback, 8 cores | 5 / 6 | 44 / 147 (145–179) | 24 / 60 (54–166) |
| 200,000 posts up, loopback | 5 / 12 | 96 / 120 (118–193) | 29 / 99 (85–158) |
| 400,000 posts down, 100 Mbit/s, 40 ms | 46 / 48 | 65 / 169 (160–230) | 61 / 84 (83–96) |
| 200,000 posts up, the same link | 47 / 50 | 168 / 187 (179–187) | 65 / 166 (140–170) |

The throttled download also fell from 19.5 s (10.7–20.0) to 9.9 s, and the throttled upload rose from 4.8 s to 5.1 s.

**What remains.** The uploading device's loop stalls once for about 160 ms at the end. The likely cause is the receipt that
marks all 200,000 posts of its outbox in one call; it was not confirmed or fixed. An event stream of all feeds is in
arrival order, so there a live post still follows the backlog's events.

## The window

The receiver runs it, so one controller serves downloads, uploads, replicas and direct peers. A second connection for
backlogs was not built, since it would share the same bottleneck queue.

| Attempt | What happened |
| --- | --- |
| The base round trip is the minimum, seeded by the handshake | A chunk takes 5 ms longer than `Welcome`. The controller took that for a queue and shrank by 1% a round, for good: 2.9 s instead of 2.3 |
| The base is the minimum of the last samples | Rejected on paper: it includes the standing queue, so it creeps up |
| **A drain every sixth round; the base rises only if the drain did not lower the delay** | Corrects both errors, and keeps the link's share beside other traffic |
| Judging a growth by the next sample | With four streams, that sample was ahead of the new queue. The window grew twice more, and a live post waited 57 ms |
| **Waiting one round trip after a change, and at most 4 targets of growth** | At most 25 ms above idle with 1 to 10 streams |

The floor of 5 MB/s times the round trip keeps 25 MB within 10 s under jitter. It costs latency on links below 40 Mbit/s.
A home cannot see which of a device's uploads share a link, so uploads to several feeds each keep that floor.
