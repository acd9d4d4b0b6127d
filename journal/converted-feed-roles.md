# The roles of a converted feed

A converted feed is two tangles with separate roles. In four cases a removed member returned or stayed, because some code
knew only one tangle.

## One value for a feed

`Successors::resolve_tangles` gives the `FeedTangles` of any ID, followed or not. Removals, departures, restores, lookups,
confirmations, reports and warnings take it. `Device::change_access` resolves a predecessor's ID first. Only the node's own
methods can still name a predecessor alone, which is how tests stand for a device that lacks the conversion.

## The rule

`ConversionPlan::compute` is a pure function of both tangles' grants and revocations. It was modelled before it was changed:
three partitions with five devices grant, demote and remove in either tangle, exchange one tangle at a time, and run their plans
at random steps. The model checks that the plans end, that roles become equal or are reported, that no role exceeds every
command, and that a removal in the successor is final.

| Version | Result |
| --- | --- |
| The released rule | The removed member returns at seed 20 |
| A removal without a copy ends all grants of the predecessor | The plans never end at seed 210: [a further bug](bugs/role-copies-never-end.md) |
| Also, a revocation is copied once | 5,000 seeds pass, in 30 s. The test runs 250 |

The model has no key revocations or cascades. The device tests and the simulator's `conversion` workload have those.

## Options that were rejected, by reasoning

| Option | Why not |
| --- | --- |
| Two independent removals, one in each tangle | A device that gets one of them first copies it. That copy can cancel a later grant in the successor, which decides |
| Copy every removal, even if it cancels nothing | After an upgrade, old removals would appear outside the pasts of newer invites, and exclude their subjects |
| Ignore a removal once the member has a later grant in the successor | A concurrent promotion in the predecessor would then survive the removal |
| Refuse a removal that the admin cannot sign in both tangles | The member would keep the successor too |

## Cascades

A copy is signed by the converting owner or by any admin, so its signer says nothing about where the role came from.

| Option | Result |
| --- | --- |
| Treat a copy as signed by its original's author | The first copies are ordered by identity, not by appointment, and the author may have no grant in the successor. Not built |
| Remove a member whose copy has a derived original | A conversion copies only the highest grant, so this would remove a member whom a plain feed demotes. Not built |
| Pass origins between the tangles until neither changes, and list a member only where the original is | Chosen |

A copy whose original is dead still derives from its signer too. Otherwise a thief could copy a dead admin grant, and launder
what that admin then adds.
