# A relay's wake-ups

## Problem

At the city's load a relay handles a few thousand small events a second, and sleeps between them. Its profile is flat: no function of the
program has over 2%. Each iteration of the event loop starts with cold caches, and runs the flush of every role. With 24 relays at 25 posts a
second each, the relay's CPU time followed the number of iterations, although the messages were the same.

## Options

| Option | Result |
| --- | --- |
| Hold each write to a peer for a few ms | Not built. A link of a fleet of 200 carries about 7 urgent writes a second, so a hold of 3 ms would merge 2% of them |
| **Limit the wake-ups by input** | Kept. A token bucket leaves an isolated request undelayed. The loop sleeps on the channel of job results, so no commit or disk read waits |
| **Heartbeats and background batches at multiples of 125 ms** | Kept. They were due at 85 and 1,700 different times a second |
