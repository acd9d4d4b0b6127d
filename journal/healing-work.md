# The work of healing a long partition

## Problem

Fifteen one-core relays at peak load took 40 s to converge after 600 s with three of them cut off. One of the three had
6,360 tangles as a home and 15,900 as a substitute, and stored 150,000 posts in the 26 s after healing.

A virtual-time test has the same shape: ten relays, three cut off, and 5 and 20 new posts in each tangle on the two sides. The
homes need 27,825 posts for 1,000 tangles. The table has two runs of each version in a release build on a busy 32-vCPU VM, with
the CPU time of all relays until every repair has ended. In the first case the replica channels of the partition are still open.

| Version | Posts stored by substitutes, open / closed channels | CPU-s, open | CPU-s, closed |
| --- | --- | --- | --- |
| Before | 47,200 / 47,200 | 3.3, 3.4 | 2.9, 3.7 |
| One-way channels, and fewer offers to substitutes | 8,750 / 3,520 | 2.5, 3.2 | 2.4, 2.4 |
| With heads in offers | 9,065 / 3,740 | 1.9, 2.4 | 1.6, 2.2 |

## What we tried

- **One-way channels.** A home that fetched a substitute's 5 posts pushed its own 20 back. Now the opener decides: a fetch
  from a relay that is not active sends nothing, and a handoff asks for nothing. The read check does the work, with no access.
  At 2,000 tangles this alone cut the substitutes' posts from 93,800 to 10,100 / 12,700.
- **Fewer offers to substitutes.** While links heal, offers of commits to them go through the background rate, and a substitute
  discards a waiting offer once its sender reaches all homes. That made it 9,300 / 3,000. The rest arrives while links heal one by one.
- **A wrong guess:** that the wasted posts were most of the cost. Through the last handoff, the first two changes left the total CPU
  time at 3.1 to 3.7 s, as before. Channels cost more than their posts, and the copies no longer became equal, so offers and handoffs
  that had matched by digest now needed a reconciliation.
- **Heads in offers.** A home that has fetched from one relay has the posts of that side's other holders too, but in another order,
  so their digests say nothing to it. Their heads do. The simulated events until the end of the repair fell from 188,000 to 121,000,
  including the same setup. Remembering the digests of fetched offers would need no new field, but one relay could then suppress
  a repair by offering another's digest and sending nothing.

## On separate machines

With these changes, 20 relays on two cores each and 4,000 devices took 39 s after the same 600 s. That looks like no gain, but the
bottleneck had moved: the cut relays were back at 30% of a core after 10 s, while the machines with 50 cut devices on one core
stayed at 100% for over 20 s. With eight cores for those and four for the cut relays, it took 9.9 s. The relays differ from
the first run's, so these runs do not isolate the gain.

Each handoff still reconciles with all three homes. It waits for the repairs, so no device waits for it.
