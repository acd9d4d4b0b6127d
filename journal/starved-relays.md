# Taking starved relays out of reads and saves

## Problem

A tangle that has lost one home needs both others for each save and each current read, so [routing](slow-relays.md) cannot avoid a slow one.
With a tenth of the relays down and 5% starved (50 ms of CPU in each 800), two thirds of the reconnects have such a feed.

Under the city's load it was worse. A starved relay needed 45% of a core and had 6%, ran one iteration of its loop in 2 s, and stayed at one view
for 55 s while its heartbeats went on. It kept 9,000 of its 11,000 devices, and 15% of all reconnects waited until the fault ended.

## Options

| Option | Outcome |
| --- | --- |
| Reads without a vote, by a lease on the view | Not built. It needs bounded clock rates, and a save would still wait for the second acting store |
| The leader excludes the relays that its probes find slow | Not built. Among 200 relays it probes each for one second in 16, and it may be the slow one |
| The relay reports that it is starved, and the log excludes it (fd626e23) | Enough in virtual time. On 40 machines the p99 stayed at 60 s |
| Also: the others count it as unavailable, and it resets its devices (4a01faf3, kept) | Below |

The outlier detector, `is_avoided` and `moved_tangles` were to go. They stay, because they serve fleets of under 20 relays, slow disks and
networks, and the relays above the bound of 5%.

## Results

Virtual time, 20 relays 40 ms apart, two dead and one starved (`a_starved_cpu_while_a_tenth_of_the_relays_are_down`). The cells have the p99 in ms.

| | Reconnect | Saved | Shown |
| --- | --- | --- | --- |
| Healthy | 114 | 116 | 100 |
| 2 to 5 s after the starvation began, until its exclusion | 865 | 664 | 100 |
| Afterwards | 132 | 118 | 100 |

`bench city --relays 20 --zones 5 --devices 20 --feeds 150 --people 20000 --duration-s 90 --fault kill:20:70:1:spread --fault kill:27:63:1:spread
--fault starve:34:56:1:spread --rate-step 44:100`. The step only splits the last phase. All processes shared five cores of a machine with a load
average of 60 to 150, so each row is a single, noisy run. The cells have the emulated devices' p99 of reconnect / saved / shown in ms.

| Build | Healthy | The first 10 s of starvation | The other 46 s |
| --- | --- | --- | --- |
| 8695c04b | 307 / 58 / 52 | 45,739 / 2,066 / 1,202 in all 56 s | |
| 8695c04b, again | 104 / 42 / 46 | 23,370 / 5,595 / 2,352 | 12,470 / 575 / 321 |
| Exclusion, but not under congestion | 45 / 28 / 26 | 8,263 / 5,717 / 3,628 | 6,799 / 208 / 121 |
| Also under congestion, with fast shedding (fd626e23 without the faster copies) | 74 / 27 / 25 | 7,743 / 3,117 / 1,737 | 539 / 175 / 82 |
| Long stalls count, and last copies go first (26fef4e5) | 118 / 58 / 60 | 4,505 / 3,956 / 1,978 | 294 / 164 / 100 |
| 399b92b3, beside a compiler | 505 / 282 / 212 | 10,261 / 5,717 / 2,510 | 1,283 / 528 / 398 |

The target of twice the healthy p99 is missed in these runs, for three reasons:

- **Detection.** It takes 3 to 5 s, which is more than 1% of the phase. One stall alone is 1.3% of it, and cannot be told from a hiccup.
- **The first attempt.** One in 20 devices dials the starved relay first. In the run with 294 ms, most seconds' slowest reconnect took either under
  100 ms or 260 to 290 ms: the 250 ms until the second attempt of a device that knows no round trip. That delay is now 100 ms.
- **The first save of a feed that needs a substitute** waits for its copy.

## Wrong guesses

- *No exclusion under congestion.* On rented machines the fleet is nearly always congested by that measure: one to six of 40 relays call themselves
  slow, and the starved ones shed 128 devices in 50 s. Congestion now only doubles the detection time. A slow quarter of the fleet still prevents it.
- *A worse delay is detected sooner.* A series of delays ended after a gap of 1.2 s, and the stall itself counted as that gap. So the relays that
  ticked every 2 s never reported starvation. Virtual relays need no CPU time, and did not show that.
- *The starved relay learns of its exclusion.* The view waits behind its other input. Its own report, and the others' treatment of it, now
  depend on no view that it has.
- *It can go on receiving posts.* Each path that awaited an available home needed an exception. Counting it as unavailable, like a relay with a
  disk fault, removed those.

## Relays that lag

Five of those 40 machines lost over half of their CPU time to other guests, mostly without being slow by the fixed thresholds. New reads now prefer
the other homes as servers and voters. In virtual time, five of 40 relays alternated between running and pausing for exponentially distributed
times. The cells have the p50 / p90 / p99 in ms of a reconnect of 30 feeds that nobody else follows, which takes 30 ms without noise.

| Mean run and pause | By rank | By delay |
| --- | --- | --- |
| 20 and 10 ms | 38 / 54 / 114 | 36 / 52 / 116 |
| 20 and 30 ms | 66 / 124 / 196 | 30 / 56 / 110 |
| 100 and 50 ms | 46 / 134 / 254 | 30 / 74 / 162 |

The rest of the tail should be the devices whose gateway is noisy, and the feeds with two noisy homes.
