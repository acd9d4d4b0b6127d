# A relay on several cores

## Problem

One thread made every socket write, so a relay delivered no more with eight cores than with one.

## Options

| Design | Result |
| --- | --- |
| Threads for sockets only, with the fan-out on the relay's thread | Not built. That thread would still copy each delivery |
| **Shards that own connections and their fan-out** | Kept. The relay's thread sends each shard one copy of a post and a list of channels |
| Connections stay on a shard once the loop has been busy | ff9fd34. A relay that waited for a core looked busy. With 40 devices a relay, the shards then took 28% of its CPU |
| **Connections move by CPU time, in both directions** | Kept. The same `bench city` made 9,700 deliveries per CPU-second instead of 5,600, in one run each on a busy machine |
| **Only if writes to devices are a quarter of the loop's work** | Kept. In a fleet of 40 relays with 10,000 devices each, every wave of reconnects moved the connections, at a tenth of the loop's time, and the shards' wake-ups then kept the process above 40% |
| Key exchanges on a pool while the loop is busy | Kept. The loop's part of a reconnect fell from 735 to 554 µs, together with the shards' writes |
| One relay process for each core | Measured below. It shards homes by tangle, and needs no code |
| One store and engine for each shard, in one relay | Not built. Inventories, claims of completeness, epochs and progress reports are per relay, so relays with different numbers of shards would have to split and merge all of them |

## Measured

A quiet 32-vCPU VM, with the load generator on the other cores. Medians and ranges of three runs.

| | One core | Eight cores | Eight processes |
| --- | --- | --- | --- |
| `bench fanout`, saturated: million deliveries/s | 1.23 (1.18–1.27) | 10.6 (9.7–11.4) | 11.2 (10.3–11.4) |
| The same, 60,000 sparse deliveries/s a core: p99, ms | 19 (17–55) | 28 (27–32) | 14 (9–16) |
| `bench share --feed-count 2000`: reconnects/s | 1,360 (1,260–1,430) | 1,800 (1,490–2,020) | 5,620 (4,480–6,460) |
| The same: p99 of deliveries, ms | 8.8 (7.7–9.0) | 13.1 (10.1–14.0) | 4.8 (4.4–6.7) |
| With 2,000 posts/s to 1,000 frozen followers | 76 (38–94) | 13.0 (9.8–14.2) | |
| With a backlog of 40,000 posts/s | | 16.1 (10.7–16.1) | |

The eight processes also keep three copies and read by quorum, which the single relay does not. On eight cores, the compaction of the
setup's posts ran during the load, which probably raises that column's 13.1 ms.

Deliveries scale, and reconnects do not. Nearly half of a reconnect is its 30 `Open`s, each of which misses the CPU cache in about a
dozen tables of the gateway, the engine, replication and the store. Those are all on one thread.

## What the threads must not break

A shard that went on sending heartbeats would hide a hung relay from its devices. So a shard blocks once its reports have waited
for 200 ms or reach 1 MiB. The relay blocks at 32 MiB of commands, and then no shard does.
