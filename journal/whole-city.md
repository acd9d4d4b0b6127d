# The whole city

## The questions

One machine carries one district: 10,000 people on six relays. On an idle machine that run passes every check, with a p99 of 20 ms to
reconnect and 60 µs of relay CPU for each delivery. It cannot answer these:

1. What does the city's peak cost with 200 relays, where a feed's followers share few gateways and a reconnect's requests share few links?
2. Do the p99 targets hold with 10,000 devices on each relay and a round trip of 40 ms, also through each fault?
3. Do 600,000 returning devices, or the 400,000 of a lost zone, start a storm? On starved cores, one district did not recover from one.

Only 2 million connections on 200 relays answer the first. A tenth of the city on eight machines, with the same load on each, first
checks the setup and sizes the machines.
