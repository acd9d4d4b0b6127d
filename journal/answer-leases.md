# Leases for the answers to key requests

## Problem

Random delays suppress duplicate answers only while a delivery is faster than a delay slot. After [pacing by saves](encryption.md#every-member-answered-every-request),
a starved city still had 19 answers for each request, and each answer goes to every member. A device in the background gets its posts in batches of 5 s, so it is always that slow.

No rule of the holders alone can bound this. A sole holder must answer within the 10 s of convergence, and it cannot tell whether the others are absent or slow.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| The requester names the answerers, and widens the set after each timeout | It cannot tell slow holders from absent ones either |
| A holder's delay slot lasts one round trip through its disk and its home | Bounds slow holders. It misses a slow commit at the home, and costs each online member up to 13 round trips |
| Envelopes go to a mailbox, and the requester posts one | A requester of 90e0eba8, or one behind a courier, reads no mailbox, so the unbounded path would stay |
| Holders put claims in a mailbox, and the first answers | Needs no change to relays. But claims have no author, so one member could stall every answer, and each watch replays all claims: quadratic again |
| One home grants a lease | A dishonest or hung home would stall the feed's repairs |
| **Each home grants a lease, and any grant suffices** | Chosen. The gateway has authenticated the identity, so a member can delay an answer by one lease. Simultaneous requests can give each home another winner |

A lease must expire, since its holder may crash. The durations double from 2 s to 64 s, so a delay of D costs about log2(D) answers from each home.
A factor of 4 would cost fewer, but two dishonest identities could then use up the 10 s.

## Measurements

`crates/tangle-device/tests/device/encryption/answers.rs`, in virtual time, with 12 holders and one request. "Before" is the pacing by saves.
The tests now have 30 holders, and assert three answers for each lease, since two traces differed in how often the homes chose different members.

| After the request has arrived | Answers before | With leases |
| --- | ---: | ---: |
| The holders' commits take 20 s | 12 | Up to 5 |
| The relays' commits take 2.5 s | 11 | Up to 4 |
| All holders are offline for 10 minutes, and return at once | 12 | 3 |

With 15 requests and 15 holders whose commits take 4 s, there are 51 answers. Pacing, which is deleted, kept that case under the same bound of 60.

`bench city` ran in 10 network namespaces of one machine at a load average of 45 to 140 on 32 cores, with release builds: 10 relays, 50 device processes, 1,000 emulated people,
20 posts and one race a second, two thefts, a backlog, a killed and a wiped relay, and then 40% of the hosts cut off for 600 s.

| Build | A device thread's wait for a core, over its CPU time | Converged after the healing | Violations of convergence | Answers | A device's CPU time in those 10 s, mean and maximum |
| --- | --- | ---: | ---: | ---: | --- |
| 14d27f38 | Not measured | 37.8 s | 25 | Not logged | 0.42 s, 0.99 s |
| 14d27f38 | Not measured | 58.8 s | 34 | 7,385 | 0.43 s, 1.06 s |
| 7dbadef9 | 3 to 4 | 7.3 s | 0 | 223 | 1.12 s, 2.09 s |
| 8f39ae2c | 6 to 8 | 15.7 s | 21 | 480 | 0.58 s, 1.33 s |
| fc7fb21d | 1.6 | 4.3 s | 0 | 210 | 1.38 s, 2.56 s |

Every run passed the benchmark's own check, and broke no other promise. In the fourth, each relay's event loop got an eighth of a core, and the backlog of 10,000 posts took 14.1 s too.

That is not the leases' gain alone. In the second run the fleet log also had no leader for 12 s after the healing, and 7dbadef9 has other changes to the fleet.

## Wrong guesses

- That slow deliveries were the only cause. A holder that lost its gateway during its delay signed its answer offline, and uploaded it after the partition.
- That holders who return together would cause one answer. The three homes each saw another holder first.
