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

With 200 members, the first took 1,818 bytes and the tree 449. Only the tree meets the target of 10 idle packets. Its price
is that a silent failure stalls a subtree for the keepalive timeout of 3 s. The mesh did not avoid that under mass failures: it
took 2.1 to 2.8 s when 20 or 60 of 110 devices lost power, or 30 were cut off. A parent that withholds posts is bypassed
only by anti-entropy, where a mesh would hide it at once.

Not built or measured:

- **Announce and pull, or Plumtree's lazy links.** They save the duplicate bodies, and keep the mesh's connections, whose
  heartbeats are what misses the packet target. Lazy links with slow heartbeats would detect a withholding parent sooner.
- **iroh-gossip.** Its partial views would have to be kept for each feed, and to exclude peers that fail the read check.
- **A balanced tree by rank.** It has fewer hops, and each arrival would move most parents.

## What failed

- An empty graph lets everyone read. Two followers without posts thus accepted each other as parent and child, and stopped
  searching. The first set of keys hid that: the test failed for 8 of 12 sets. The read check now needs a non-empty graph.
- Before that cause was known, declined channels to members were preferred over those to outsiders, by a flag in `Synced`.
  It made the test pass by chance. It was replaced by members probing a follower whose grant they commit.

## Receipts for couriers

A courier could remember each author's newest post, but most authors are not its neighbors in the tree. A receipt for
the feed's heads covers them all. Relays sign simultaneous requests together, which would reveal IDs of other feeds, so a
courier asks for one feed at a time and keeps only a receipt that names exactly those heads.
