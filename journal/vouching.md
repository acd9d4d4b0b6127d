# Who may fill the disks

## The problem

An operator's trial showed three uninvited identities storing 820 MiB on five relays in 18 s. Each identity had 8 GiB on every home, and identities are
free, so the quota bounded nothing. The only defence was `allowed_identities`: one list, copied by hand to every relay, which cannot name 2 million people
and makes every invite a task for the operator.

The requirements: a stranger gets little, and all strangers together a bounded amount; a newcomer with an invite does nothing further; the people of an upgraded network keep
saving; no round trip is added; 2 million people fit beside a relay's other memory; replication is never refused.

## Who counts as vouched for

| Option | Why not |
| --- | --- |
| A member of any feed with other members | Two strangers grant each other a role. |
| Decide by the feed alone, from its owner | A home needs no table for shared feeds, but knows nothing of who uploads an identity log or a personal feed, which a newcomer does first. |
| The home of the identity log keeps the standing, and `Authenticated` carries it | Only 30,000 entries a relay. But the gateway opens channels before that answer, old gateways drop the field, and the entries would need their own handoff, repair and substitutes. |
| A certificate chain that the device presents | Devices of 90e0eba8 present none, and it adds bytes to each reconnect. |
| **Every relay has every identity's sponsor** | Chosen. 17 bytes a person, one anti-entropy protocol for it and for the operator's decisions, and every decision is a lookup in memory. |

Only the chosen option was built. The others were rejected by these arguments.

The table names identities by 8 bytes. Matching any of 2 million entries takes about 2^43 key generations, and yields what one invite yields. Full IDs would take 130 MB in place of 34.

## What bounds a member's invitees

Whoever gets one invite can make identities and grant them roles.

| Option | Why not |
| --- | --- |
| A depth limit, or a number of invitees each | Feeds have 2,000 members, so any limit that real groups fit allows 2,000^depth identities. |
| A waiting time before one may vouch | Still exponential, and a newcomer's own invites would fail for a week. |
| One budget for each subtree | Any one member of the subtree can use it up and lock the others out. |
| Budgets that halve with the depth | Two bad siblings use up their parent's, and honest people at depth 10 get a thousandth. |
| **One limit on the sum of the accounts along the chain** | Chosen. |

With the last rule a subtree's bytes count once in its own account and once in each ancestor's, so it stops while it has used no more than is left for its siblings. It is the dynamic
threshold of shared-buffer switches, applied to a tree. In the property test, random trees of 1,500 identities under one invitee end with between a quarter and a half of the limit, and a sibling
can still store a quarter. The strangers' share is the same rule with two levels. Its cost is that a deep honest chain reaches the limit sooner. The operator then vouches for somebody in it, which starts a new chain.

The table itself is a resource, since a grant names an identity in 32 bytes. So each record costs its sponsor's chain 64 KiB on every relay, which bounds one chain at a million records.

## The size of the small quota

The trial's identities each uploaded about 90 MiB, so a quota that fits the largest post, 100 MiB, would not have changed its result. 32 MiB is the smallest power of two above the
25 MB difference that the convergence promise covers. The price is one command in a new network before anybody posts large files. Trusting the first identity to connect would avoid
that, but would hand the network to the first stranger. `tangle cluster` listens on loopback, and lifts the limit.

## What went wrong

- Revocation uploads bypassed all storage limits, with 512 MiB a day for each device. For free identities that is no bound, so they count too, up to twice the limits.
- In the first rolling upgrade two relays each refused a resident once. The likely cause is that they had finished their own scans and not yet pulled the others' records. The limits now resume 5 s after the last sign of an upgrade, and the refusals have not recurred.
- A record can overtake that of its sponsor, or the operator's decision. The test of the refund found 72,704 bytes left in the strangers' share for that reason. Such identities are now checked again.
- The first version found a newly vouched admin's feeds in the index that serves revocations. That index then changed to one that is scanned whole for each lookup, so vouching has its own, of strangers' grants only.
- Moving a stranger's bytes out of the share when it is vouched for would let a member launder the share through new identities. They now move only into a chain with room.
- A trial from the guide found that devices print 10 characters of an ID while the commands needed 52, and that one dead relay made a blocked device report all relays as unreachable.

## Blocks

Each decision is signed by itself, and the later one holds. One signed list would lose an update when two copies of the network directory reach different relays. Unsigned entries would let any volunteer's
relay block anybody everywhere. The fleet log was no candidate, since a block must work without its quorum.

A decision names its key generation, which ranks before its time. Otherwise a stolen key could sign the highest time, and its block would outlast it.
