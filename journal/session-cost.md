# The cost of a session and its channels

## Problem

A lost zone gives each relay 2,500 new sessions, and its other devices reopen a fifth of their channels. On 40 relays the event loops were then 85% busy for 20 s.
Handshakes had 7% of that. The rest was a flat profile, led by hash lookups that miss the CPU cache.

## Prefetching

A load from memory takes 140 to 200 ns on the test machine if it depends on the last one, and 8 to 12 ns if it does not. So `PrefetchBatch` looks up the keys of
up to 16 frames or votes in steps, each of which is one short loop, before the handlers run. It changes no state.
