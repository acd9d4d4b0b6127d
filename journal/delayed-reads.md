# Reads whose cost does not depend on the delay

## Problem

After a lost zone, the city's gateways admitted 50 to 70 sessions a second each. Three rules took a delay for a loss or for saturation:

| Rule | Under delay |
| --- | --- |
| A home asks all voters after 0.25 to 0.8 s, and again each second and with each view | Each read costs two further votes, and more the longer the voters' queues are |
| An early vote lasts 0.25 to 0.5 s, and one that waits for the disk a tick | The late home asks again |
| A setup that takes over 0.5 s shows saturation | The limit falls to 64, which is 64 a second at 1 s. Three turns of the write budget alone take 0.6 s |

## Votes

| Option | Verdict |
| --- | --- |
| Longer timeouts | Not built. They move the loop to a longer delay |
| Repeat a request once the voter has answered a later one | Not built. It needs no feature, but the last request still needs a timeout |
| The voter answers or refuses, and a request is outstanding at most once | Kept. A change in the meantime causes one further request, after the answer |

The second voter is still asked when the first is late, since that hides a frozen relay. Late is now relative to the typical round trip.

A home cannot tell an early vote from one for a read that has ended, since `Open`s leave their gateway out of order. Both stay in two maps of 8,192 reads, which is the most that
a home has unread. Parked votes must end with their connection: a restarted home numbers its reads from 0 again, and would take an old ballot for a new read.

## Setups

The round trips rise with the network's delay and with the homes' queues alike.

| Option | Verdict |
| --- | --- |
| Subtract the least recent setup time, as TCP Vegas does | Not built. A standing queue raises that too, and all gateways would have to drain it together |
| Subtract the round trips always | Not built. It would switch the limit off when it is needed |
| Subtract them while the gateway has idle time, and always subtract the turns of writes | Kept. Each relay is a home too, so its own loop stands for the others |

A device leaves a gateway whose `Welcome` takes 0.75 s, and would meet the same delay at the next. So running setups now get `Queued` as well.

## Results

400 reconnects at six relays, in virtual time:

| Delay between relays | Frames | Sessions |
| --- | --- | --- |
| None | 26,168 | 400 |
| 1 s | 26,196 | 400 |
| 1 s, with the fixed times for late and lost votes, and without the transit time | 29,243 | 435 |

The effect on a saturated fleet of real machines has not been measured by itself.
