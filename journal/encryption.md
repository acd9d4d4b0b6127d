# Encrypting members-only feeds

`grep` found private conversations on relays' disks and in exports. [docs/specification/encryption.md](../docs/specification/encryption.md) has the rules.
This entry has the choices that they left open. Only the chosen options were built, so the others' costs are estimates.

## Where envelopes go

| For | Option | Result |
| --- | --- | --- |
| A feed | In the announcement's body | 168 kB for every follower of 2,000 people, which is also above the body limit |
| | Addressed parts | Chosen |
| An identity log | Parts | Contacts, pairing, recovery, exports and the copies in feeds all move identity posts without parts. Each would need a second path |
| | In the bodies | Chosen. An epoch adds about 240 to 540 bytes to each feed that links it, and a phrase with an export file suffices to read |
| A new member | In the `grant` | The recipients would come from a past that is not in the graph yet, and an invite already uses that body |
| | In a share after the grant, in the same commit | Chosen. It costs one post, and the same code repairs the gap of a concurrent grant |

Envelopes are deterministic so that a device can check the recovery key's. That turned out to matter more elsewhere: a home sends a
reader only its own envelope, so a reader could not pass a feed on. It now computes the others again. At first it did so only for
exports and direct peers. A test with partitioned homes then saved nothing, because the substitutes got the feed from a member
and sign no receipt without all of the epoch's parts. A request for missing parts now triggers the rebuild too.

## Requests

A request is a post. A message would need routing through relays, peers and files, and a store for members who come online later.
Holders wait in time slots whose probabilities double. With 1 to 8,000 of 8,000 devices online and 120 ms of latency, fewer than two
answer on average. A uniform delay of the same 4 s would give 240 answers.

## What failed

- **A new epoch was assumed usable.** Inserting it can release a held revocation, which the following post then had in its past.
  Two of 20,000 simulated seeds showed it. The device now checks its own new epoch like any other.
- **An event without text.** A gap is routine when a grant races with a rotation, and a program that read only `post` events never
  got those texts. Holding the stream would let one member delay everyone's events. The event is postponed instead.
- **A share for each pair of a concurrent epoch and a grant.** In a fault run, a feed of 60 members got 4,905 shares, about 40 for
  each racing grant. A share is now due only for a member without an envelope, and a granter without a usable epoch announces one
  instead. A grant beside many usable concurrent epochs still costs a post for each; one share for several epochs would end that.
- **Three insertions for a new feed.** Damage to that commit took the epoch, and the root's spare copy no longer saved the feed.
  The root, the epoch and the name are now one composition, and the copy has all three.
- **An old parent in every post.** The test for causal order stopped early only if no concurrent post had an older parent. The
  epoch always is one. The traversal now ignores such parents when they are known ancestors.
- **An edit in the layout of 0.1,** passed to the library's `publish`, was signed in the clear. A review of the code found it.

## Measurements

123bf4c against 6ca2630, three alternating runs of release builds on an idle machine with 32 EPYC cores.

| `bench city --round-trip-ms 40 --duration-s 15` | Before | After |
| --- | --- | --- |
| All devices' CPU time | 45.9 s (44.0 to 46.3) | 50.6 s (49.8 to 51.2) |
| All relays' CPU time | 6.6 s (6.2 to 6.9) | 7.0 s (6.8 to 7.2) |
| Mean peak RSS of a device, and of a relay | 27 MB, 44 MB | 31 MB, 64 MB |

The second column of results includes the first epochs of every feed within its 15 s, and two more identity posts for each
member. Their share of the difference was not measured.

A rotation for 2,000 people takes 276 ms, about 135 µs for each. `hpke` computes the ephemeral public key twice. Saving that, or
using more cores, would need our own HPKE code or a job that seals.

With 1.5 buckets for each envelope, a follower got 773 bytes in the median and 1,026 at most, and the writer uploaded 182 kB.
With 3 buckets the figures were 805, 974 and 198 kB, so we kept 1.5: only the largest bucket gains.

## Every member answered every request

**Problem.** `bench city` with 100 device processes, races, a backlog and a partition of 25 s converged 39 and 86 s after the healing, with 101 and 308
violations of convergence. The machine was busy: the run's threads waited for a core nine times as long as they ran. That was only the trigger. The devices'
logs had 784 requests for epochs and 32,931 answers, a median of 48 for each, against 3,000 messages in the whole run. Each answer goes to every member.

A holder waits up to 4 s, and stays silent if another's answer arrives first. Once a delivery takes that long, nothing is suppressed, and the duplicates
make deliveries slower still.

| Option | Verdict |
| --- | --- |
| Longer delays | A sole holder must answer within the 10 s of convergence |
| Delays that grow with the request's age at its arrival | Not built. A partition makes requests old, and a device that only reads has no other measure |
| A round trip to the home between two slots | Not built. It needs a message that is ordered behind the channel's posts, from every member |
| **A device signs its share of the open requests, drawn at random, and waits for their save** | Chosen at first, and replaced by [leases](answer-leases.md). The answers slow down with the network, and cover different requests |

With 15 holders whose commits take 4 s, 15 requests got 242 answers before, and get at most 60 (`slow_members_do_not_each_answer_every_request`).

**What remained.** The city was repeated only with dev builds at a load average of 155 on 32 cores, and both runs were stopped before their end. They
are no comparison with the release builds above, but show that the duplicates have not ended.

| Build | Requests | Answers | For each |
| --- | ---: | ---: | ---: |
| Before, release | 784 | 32,931 | 42 |
| Paced by saves | 1,335 | 25,916 | 19 |
| Also silent while the feed's received posts await their commit. Not kept | 1,239 | 18,581 | 15 |

A likely cause is that a starved device's answers are saved sooner than it receives the others'. Why there are so many requests is not traced. If a single request
is open and deliveries take over 4 s, each online holder answers it once.
