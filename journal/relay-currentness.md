# How a relay knows that a feed is current

## Problem

A relay may call a feed current only after reconciling with the reachable homes. A reconnecting device opens about 30
feeds, nearly all of them cold, and the relay holds 70,000. The time to current is the project's main number, so the
proof must not be made while the device waits.

## Options

Only the last was built. The costs of the others are estimates.

| Option | Cost |
| --- | --- |
| Open replica channels when a device asks | One round trip between relays, and two channels, for each cold feed of each reconnect |
| Keep a channel for every stored feed | 140,000 channels, all reopened after each restart |
| Fixed partitions with one digest each | Small comparisons, but 16,384 partitions give each of 1,000 relays 49 ± 7, and three relays would compare all of them |
| One inventory for each link, then offers | 70 bytes a feed and link at link-up, and nothing when a device asks |

An inventory also covers the feeds that it does not list, so an empty feed needs no state. That works because a home is
active in every view that reaches it: what one relay owes a home does not depend on its view. Substitutes have no such
property, so they use channels, and pay the round trip.

## Decisions

- **All reachable relays, not only the homes.** After several roster changes, or after all three homes were down, the
  posts are on relays that are not homes. Three empty homes would satisfy "all homes". So the first claim of an epoch
  waits for every linked relay's inventory, unless a current home vouches for the feed.
- **A closed connection is not a partition.** Read strictly, a relay that loses both other homes could never stay current,
  and the rule's "a current one" would have no use. A relay gives up its claims only when at least half of the roster is lost
  by timeouts. A killed process closes its connections, and saves nothing.
- **"Kept its disk" is a stored mark,** not "the directory was not empty". Otherwise a relay that restarts halfway through
  its refill would count. A backup has the mark removed.
- **A failed write makes a relay unavailable** in every view, its own included. Otherwise a full disk on the serving home
  would block publishing, with two healthy homes beside it.

## What went wrong

- **Endless handoff.** With one link between two homes cut, each of them sees the fourth relay as active, while that one sees
  all three homes and hands its copy off. The closed channel caused a new offer, and a new copy. In the virtual-time test
  the substitute stored 2,564 posts of a 21-post log in 400 s. I had expected a delay before handoff to prevent this; it
  only set the period. Relays now report whom they cannot reach, and the count is 21.
- **Status requests stalled the event loop.** Counting the feeds that are short of copies ranked each degraded feed again
  and looked it up in the store. In a profile of `bench fleet --relay-count 30`, that and the scan's store lookups were
  about 40% of the relay's samples. Both now read fields that are cached with the feed. On an otherwise idle 32-core
  machine, with 200 relays and 70,000 tangles, three alternating runs of 50add76 and 6819dfe gave for a relay's death: the
  longest event-loop round trip 21-24 ms before and 5-8 ms after, and 0.50-0.58 CPU-s before and 0.11-0.17 after. The later
  commit also has mimalloc, whose share I did not separate.
