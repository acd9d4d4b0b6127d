# Keeping an invite's limit in a partition

## The problem

Two admins who could not reach each other both admitted an invite's last use. The later grant was revoked afterwards, by when its subject
had read the feed. That repair took 145 lines and had bugs of its own ([one](bugs/rejoined-excess-use-stays.md),
[two](bugs/exceeded-invite-refuses-rejoin.md), [three](bugs/exceeded-invite-refuses-batched-rejoins.md)).

No design keeps the limit and also lets every admin answer alone. An admin who hears nothing receives the same bytes whether the other is off or
is admitting someone. So the question is only which side may answer.

## Options

Only the chosen one was built.

| Who may spend a use | Lost |
| --- | --- |
| Only the issuing device | Every request waits for one device, which was the complaint about [version 0.1](shared-invites.md). |
| Each device a share | The same for the default invite, which has one use. |
| Whoever wins a register in the relays' mailboxes | Needs consensus among homes that move and lose their disks, and upgraded relays. |
| Whoever reserves it in the feed, and then reads a quorum | Joining in an outage. |
| **The issuer, until another admin's device exists and the homes are reachable; then by reservation** | Joining in an outage beyond [the issuer's share](#the-issuers-share). An admin on the spot issues a new invite. |

The feed already is a register with intersecting quorums, so reservations need no change to relays or to verdicts. A join through a shared
invite costs one more post, a receipt and a new channel.

### The issuer's share

At first the issuer released all uses. An invite on a building's notice board then admitted nobody in an outage, even at the device that had issued it,
which 90e0eba8 allowed. The impossibility holds for each use, not for the invite, so the uses can be divided. These sizes were compared by reasoning:

| Share | Result |
| --- | --- |
| At least one use | Of two friends with one invite, the second waits for the issuer's closed laptop. That is commoner than an outage. |
| A tenth | No invite below ten uses works in an outage. |
| One for each admin's device | A lost device strands its share, and the device list changes. |
| A lease that ends by the clock | Outages and absences last equally long, and the limit would rest on clocks. |
| **A fifth, and at most half of what is left** | Chosen. With the issuer off from the start, another admin admits 80 of 100. With it online, the last use is anyone's. |

The issuer deducts a spent use in the grant's commit, and posts the lower share after the grant. A device that has only the grant counts the use twice,
which is safe. Every invite has a limit, of at most 2,000, so there is no unlimited kind that could skip the reservations.

### Reservations

| Choice | Reason |
| --- | --- |
| A reservation names people, not a count | Another admin can complete it if its device stops. |
| Only its signer releases it | Nobody else can know that it was not granted. |
| Its signer reviews it after a start | If the request had been cancelled meanwhile, nothing made the device release it, and the other admins could not spend that use. |
| Receipts must come from homes | A read need not cover what a substitute has saved. |
| A revoked signer's reservations are ignored | Its later grants lapse, and it could otherwise block the invite. |
| In a conflict the least key waits 3 s | With equal treatment, two devices on slow links could collide for ever. |

A model of three devices runs the shipped rule on 5,000 random schedules, and each admits exactly the limit. Without the quorum read it exceeds it.
The simulator's random actions alone are too weak: with the rule removed, 400 seeds of its `invites` workload still kept the limit. The workload
therefore sends two new people to two admins for one use. With the planted bug `invite-use-without-reservation`, 10 of its seeds 0 to 59 exceed the limit.

## An admin who cannot decide

A device may lack the invite's keys, the hold or the homes. It then sends `invite_unavailable`, which ends nothing.

Without the keys it can neither find a request nor sign an answer. It could offer a new answer key, with the chain of grants that made it an
admin. But a newcomer cannot see revocations, so a demoted admin could then read and refuse the requests of later invites. The chain therefore
authenticates only this one reply. A standing notice would outlive its cause by 14 days, so the newcomer asks with a probe after 5 s.

At 90e0eba8, seeds 12018966, 13016528 and 14002866 wiped an issuer whose announcement had arrived without its envelopes. In the traces of the last two, no
other device ever watches the request's mailbox. The announcement's commit now waits for the reads that its envelopes need, but an upload can still end between them.
