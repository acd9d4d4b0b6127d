# The fleet log

## The problem

With 2 to 4 of 40 relays down, failing at least 6 s apart, 18% of the reconnects of 90e0eba8 were not current within 10 s, although
every post was there. Relays inferred who could have saved a post from witnesses, run files, former homes and timing windows, because
nobody recorded it. That inference had 70 bugs, and a feed with two absent homes waited for 15 minutes.
[relay-currentness.md](relay-currentness.md) describes it.

## The log or a chain of rosters

| | Chain of operator-signed rosters | Fleet log |
| --- | --- | --- |
| Who orders a change | The operator's key | A Raft group of up to seven relays |
| A home dies | Nothing changes until the operator signs | It is excluded at once, or 2 s after silence |
| A second home dies later | Not current until the operator acts | Current once a substitute confirms the view |
| A new disk beside an absent relay | Waits for the operator | Included by the log |
| Most relays are lost | The operator signs on | `network recover` |
| Forks | Named by predecessor hashes | Only after a recovery on both sides |
| Code | About 1,100 lines, by a review's estimate; not built | About 2,400 lines in `tangle-fleet`, and a library |

With a tenth of 200 relays down, 57% of the devices with 30 feeds follow one with two absent homes. The chain leaves those waiting for a
person, so it cannot meet the target, and was not built. Its one advantage, an ancestry for rosters, came with [roster format 2](roster-format-2.md).

## What the starting rule left open

**How a store proves completeness for tangles that it has never seen.** The rule is about one tangle, but a new feed needs a complete
signer too, and 70,000 tangles cannot each keep a record for each view.

| Option | Result |
| --- | --- |
| Each store sends its whole proof with its inventory | The proof includes those of its sources, without a bound on the depth. |
| Each store logs what it has copied | Exact, but once two relays have failed together, no prefix of the log can be dropped while any two relays are absent. |
| One checkpoint when all included stores have copied each other, and gaps for the pairs that it missed | Chosen. The state is one membership and the open gaps. Between checkpoints, each store uses its own copies, and votes carry the result. |

The wording "three complete stores" for deletions became "a checkpoint, and the handoff to three holders". With three, no relay could
drain while a home is absent, or in a network that shrinks to two.

**Lost pairs.** If both stores of a pair are destroyed or removed, a store is complete once it has copied every remaining holder. So an
interval that never became active needs no logged activation, and removing a relay is the accepted loss.

**Stores that cannot write.** A full disk could not adopt a view, so it was no source, and a drain from it waited for ever beside an absent
relay. It now adopts in memory, checkpoints count excluded sources, and the run file gives it a new ID if it restarts before it has written the view.

**Three relays.** An absence and a new disk destroy the quorum. Shrinking the voters to one survives that, but not the commoner case in which
the absent relay returns while another stops; the third relay cannot tell the two apart. So the voters stay, and the run file records the last
view of the lost store. If that is not ahead, at most one store knows a later view, no save counts in it, and the log is replaced.

## The library

`raft` 0.7 has no I/O, and builds without an installed `protoc`, since its build dependency bundles one for Linux on x86-64 and ARM64. Its election
timeout comes from an unseeded generator, but is read only in `tick`, so each tick sets it first. Random timeouts of 4 to 6 ticks split the vote
when a zone's loss left exactly a quorum, and missed 3 s; the rank among the reachable voters does not. Messages travel in postcard, so its protobuf parser sees no
network input. Learners are not Raft members: the leader would send 800 heartbeats a second, and a learner that is cut from it would learn nothing.

## The mixed period

A complete store of 90e0eba8 has an ID that others can derive from its key and the roster version. View 0 includes those, with one interval for each
tangle, so the earlier release's votes are stamps in it. That release needs only "complete or not" in return. So the inference was deleted, and
`replication/legacy.rs` is all that remains.

## What the searches found

| Found by | Fault |
| --- | --- |
| The model, in walk 33,182 | A checkpoint with only draining stores included dropped views that nobody had copied. |
| The group's search | A voter that had missed its removal believed in a quorum, and blocked the recovery. |
| The simulator | A dishonest relay's altered history stayed for good. Positions now have a digest, and the leader's history wins. |
| The simulator | A new disk stayed excluded for the flapping of its predecessor. |
| The simulator | Two torn commits in one power cut counted as two destroyed stores, and waited for every absent relay. Such a store now takes an ID that names its predecessor. |
| A case with packet loss | A gateway passed receipts on in the milliseconds between the loss of an acting store and its exclusion. It now waits up to 4 s while it reaches a quorum. |
| A device test | Reopening a channel for each offer that arrived on it never ended while a file was incomplete. Only listings do so now. |

The model has 12 planted bugs, each found within 5,400 walks. A thirteenth, counting copies that were since deleted, was no bug: their views are too old to count.

Wrong guesses: an exclusion delay of 500 ms after a closed connection only widened the window for joint failures. Listing every tangle that had ever grown
cost 580 offers for the loss of one of 20 relays, and tracking the unoffered homes made it 0. Repeating receipt requests each tick took a save to 390 ms during a roster change, so
homes sign again when their stamp improves.

## Saves that do not count

A model that had not written the code found three faults by reading, and each had a failing test within minutes.

**`remove-relay` lost a saved post.** It protected only saves that count, but two excluded relays save posts too.

| Option | Result |
| --- | --- |
| Wait while any second relay is absent, or has lost a disk since | Exact, but with a tenth of the relays down every removal needs `--force`, also after two orderly stops. |
| Each relay keeps its own observations | The witnesses of 90e0eba8 again: a restart loses them. |
| The leader logs the absent stores that nobody saw stop | Chosen. Two sets of keys, and one more view only if two relays are absent. A stop counts while the machine refuses connections, so a restart behind a partition shows, which 90e0eba8 missed. |

A cut that is shorter than a dial's timeout shows nothing, so the run file records whether its store reached only included ones. A new disk without that record makes all absent relays suspect.

**A gateway on the smaller side saved posts for an author who reached the larger one.** Only the device knows what it reaches. Holding the receipts until
the device gives up on its gateway would take 4 to 6 s, and never end if the device is on the smaller side too. The gateway now names the acting relays that it
lacks, and the device dials them. That costs a save behind a partition up to 1 s, once in 10 s. Devices of 90e0eba8 get the receipts without that step.

A wrong guess was that completeness does not matter for a save, since both acting stores have the post. The model refutes that in five steps: the pair of
the previous interval is not fenced yet, and answers reads without it.

**The earlier founding time chose between two logs**, so a reinstalled relay with a wrong clock replaced the real one. The log that has heard from more relays now wins. The real one
knows the reinstalled relays and the others, and the new one never hears from a relay that keeps the real one.

## The first start

| Option | Result |
| --- | --- |
| `network init` writes the run files | Operators copy only the configuration, so this is a further step. |
| A setting in the configuration | 90e0eba8 refuses unknown settings, and a rewrite changes the file's owner. |
| A comment line, overwritten in place | Chosen. A tool that drops comments errs on the safe side. |
| The token makes a store complete | One stale copy would give an empty store the ID of its predecessor. |
| Most relays with tokens act as after `bootstrap` | Two stale copies of three would hide posts, where 90e0eba8 did not. |
| Most relays with tokens start a log in which their stores replace unknown ones | Chosen. The rule for destroyed stores then makes a feed current once its three homes run, as in 90e0eba8. |

## Checks that had become weaker

A model that had not written the code found eight checks that were weaker than those of 90e0eba8. Restoring them found these faults:

| Check | Fault | Fix |
| --- | --- | --- |
| A new disk among five relays, of which two are absent | The three others were a bare quorum, so the log stopped | They become the only voters |
| A run on another volume with a missing or read-only run file | `remove-relay` gave up that run's partner | The relay says that it has no record, and the log counts that as a lost store |
| The exhaustive search, with saves on both sides of a cut | A relay took a peer's report of a current copy from an earlier interval for completeness in the present one. Its readiness was then wrong, though reads use real votes | The report counts only in its interval |
| A disk that is lost 1.9 to 2.5 s after a home hangs | The exclusion only began with the connection's timeout of 2 s, and a hung leader kept its rank in the election | It begins after 1.5 s of silence |

The searches had judged by the shipped stamps alone. They now also derive obligations from the adopted memberships: a post on two acting stores binds every relay with
that view or a later one, and all relays after a checkpoint without a gap. The fleet search also requires that `remove-relay` waits for each post's last holder. Both require a
share of counted saves: in the simulator's seeds 0 to 99, 13,390 of 15,104 posts counted in the moment in which their second home had them.

The simulator had printed a panic of the Raft library. A dishonest relay had changed the index of an acknowledgement from 4 to 12, so its honest leader sent appends after an
entry that did not exist, with the term 0, which the library takes for a match. Both messages are now dropped. Seeds 1139, 1182, 1354 and 1355, and seed 511 of
`invites`, had failed before 386c6003, and now pass, as did seeds 1000 to 1599. A changed product gives a seed another trace, so that does not identify their causes.

## What it costs

- Two homes that are killed in the same moment block their feeds. The earlier release could often tell from their orderly closes that it had all of their posts.
- A save with an excluded relay stops counting after 2 s, not 15 minutes, and the smaller side of a partition can be current.
- `remove-relay` needs `--force` for a dead relay whose machine is silent, while another silent one is absent or after that has lost its disk.

## Measurements

`tangle-lab bench churn` with its defaults: 40 relays in 5 zones, 4 of them down, a fault every 6 s for 120 s, and 8 readers of 30 feeds. The runs shared a
32-core machine with a load average above 100, and the new build had the dev profile, so the times are only indications.

| Build | Current within 10 s | p99 in ms: healthy / churn | Longest reconnect that met a fresh failure | Extra commits for each relay-day |
| --- | --- | --- | --- | --- |
| 90e0eba8 | 78.4% | 141 / infinite | 8.9 s | 155,000 |
| Fleet log | 100% | 138 / 139 | 2.0 s | 148,000 |
| Fleet log, seed 2 | 100% | 142 / 124 | 2.0 s | 164,000 |
| Fleet log, 100 relays, a fault every 4 s | 100% | 37 / 171 | 2.1 s | 49,000 |

The last run misses the target of 1.5 times the healthy p99; the cause is not traced. No run had 200 relays, cut links or absences of hours. The model passed
100,000 walks, and the simulator 499 of the seeds 0 to 499 before a fix for the other, after which seeds 0 to 159 passed.

## What remains

1. Done: [roster changes go through the log](roster-format-2.md).
2. Done: rosters name their predecessor, and forks of additions merge.
3. A checkpoint waits for every substitute's copy. With large feeds that takes minutes, in which a third absent home blocks a feed. Listings could carry the source's completeness.
4. `bench churn` needs a run with 200 relays on a quiet machine. Its slowest reconnect, 5.3 s, fits a device's stall timeout at a gateway that is cut from the other relays.
   An isolated gateway could send `ProbeRelays` to its devices at once.
5. The state is written whole for each view: about 25 kB at 200 relays.
