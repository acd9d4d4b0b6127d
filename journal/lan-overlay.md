# The overlay on a local network

## Problem

Every device connected to the first 64 others and sent each new post to all of them. The first 65 devices filled each
other's slots, and later ones formed a second group. `bench lan` with 100 members and 10 strangers, on c4b2d0a, lost 1,818
of 2,970 deliveries and sent 639 idle packets a second from each device. mDNS queries back off to an hour, so two segments
that joined without an interface change did not meet within the benchmark's 60 s.

Feeds are secret from strangers, so an announcement cannot say who follows what. Two members of a small feed among 200
devices find each other only if every pair compares tags once. That probe gives each device the full list of a feed's
followers, which made a membership protocol unnecessary: if each reader connects to any reader with a lower key, the feed
is connected.

## Options

Counts are from `all_of_100_members_get_every_post_within_the_traffic_budget`: virtual nodes, 100 members, 10 strangers, one
common feed and ten of 2 to 11 members, bodies of 200 random bytes. Bytes are frames without TLS and TCP, and include
anti-entropy. Idle packets are an estimate from the counted connections, frames and dials, without mDNS.

| Design | Bytes a delivery | Frames a delivery | Connections | Idle packets a second |
| --- | --- | --- | --- | --- |
| Flooding a mesh, three parents (07436a5) | 1,842 | 7.7 | 419 | 16.9 |
| The same with `PARENT_COUNT` 2 | 1,168 | 4.6 | 290 | 12.3 |
| **A tree: one parent** (47220eb) | 461 | 1.5 | 151 | 7.3 |

With 200 members, the first took 1,818 bytes and the tree 449. Only the tree met the target of 10 idle packets.

## Bridges and liars

The bare tree broke promise 5 in two ways. It assumed that all devices reach each other, so a device between two groups joined
only one. And a parent that withheld posts was bypassed only by anti-entropy. Both took minutes.

**Standby peers** are Plumtree's lazy links, with heads in place of message IDs: one head covers any number of posts, and the
repair is an ordinary channel, with its read checks. They also bypass a silent parent, so heartbeats could slow from 1 s to 2.5 s.
That pays for the further connections:

| Design, 100 members | Bytes a delivery | Frames a delivery | Connections | Idle packets a second |
| --- | --- | --- | --- | --- |
| The tree (75e18b5) | 472 | 1.6 | 153 | 7.7 |
| **With two standby peers and advertisements** (5f0287b) | 472 | 1.9 | 397 | 8.0 |

For bridges, a device must know which of its neighbors the tree already reaches. Options that were rejected on paper:

- Comparing root labels needs a probe of every neighbor whenever the root changes: 10,000 handshakes among 100 devices.
- Asking the parent whom it reaches gives stale answers, because only the higher key of a pair ever tests their path.
- Digests in the mDNS announcement do not fit many feeds, and do not work without multicast.

Members instead flood their tree edges, as in link-state routing. Dialing every neighbor that is missing from the tree would go on for
each device that has left, so a failed address waits for its next announcement. For that, discovery had to report real
announcements instead of its cache.

## iroh-gossip

`benchmarks/peers/iroh-gossip` runs the state machines of iroh-gossip 0.101 on the same links of 20 ms and the same rate of posts, with one
topic and no small feeds or strangers. Its messages are self-contained, so a post is taken as 400 bytes. Ranges are of three seeds.

| 100 members | Bytes a delivery | Messages a delivery | Connections | Latency |
| --- | --- | --- | --- | --- |
| iroh-gossip, defaults | 1,015 to 1,058 | 5.0 to 5.3 | 222 to 230 | p99 350 to 365 ms |
| iroh-gossip, 1 s timeouts and no tree optimization | 563 to 569 | 1.3 | 222 to 230 | p99 180 ms |
| tangle with encrypted bodies, 11 feeds (2a7942f) | 513 | 1.9 | 418 | at most 251 ms |

With 200 members its bytes were the same, and the tuned p99 was 180 to 200 ms. With many authors its defaults graft and prune edges all
the time. Tuned, it is about as cheap as the tree here, and sends fewer messages. It was not adopted because the rest does not fit:

- HyParView passes on whoever joins, so a removed member would stay in the views and cut the tree where others refuse it.
- Its views are separate for each topic, so 30 feeds would not share connections.
- Two groups with full views do not merge by themselves after a partition.
- It forwards a message before the application has verified it, and repairs only from a cache of recent ones. Backlogs would still need channels.

## What failed

- An empty graph lets everyone read. Two followers without posts thus accepted each other as parent and child, and stopped
  searching. The first set of keys hid that: the test failed for 8 of 12 sets. The read check now needs a non-empty graph.
- Before that cause was known, declined channels to members were preferred over those to outsiders, by a flag in `Synced`.
  It made the test pass by chance. It was replaced by members probing a follower whose grant they commit.
- Clearing the overlay when a device went into the background also forgot the neighbors of connections that outlasted it. The simulator
  found that once in about 1,000 seeds with a local network.

## Receipts for couriers

A courier could remember each author's newest post, but most authors are not its neighbors in the tree. A receipt for
the feed's heads covers them all. Relays sign simultaneous requests together, which would reveal IDs of other feeds, so a
courier asks for one feed at a time and keeps only a receipt that names exactly those heads.
