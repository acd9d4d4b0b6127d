# Simulation

## Problem

Most of the risk is in orders of events that real processes rarely produce: a crash between two commits, a receipt
that crosses a rollback, a handoff during a roster change. We needed 100,000 runs, each reproducible from its seed.

## Design

- **Our own virtual network, not turmoil.** The nodes are state machines behind `Io`, without tokio or sockets, so there
  was nothing for turmoil to intercept. We did not build a turmoil version.
- **Heartbeats are computed.** An endpoint records whether it would hear its peer, and a timeout is scheduled only when
  it would not. Idle connections cost no steps.
- **Many small worlds.** A seed has about 6,000 steps and costs 0.07 to 0.1 CPU-seconds with real signatures.
- **Ground truth after every step.** The checker reads each commit, so a wrong claim fails when it is made. Waiting for
  the two losses that would expose it would need far more seeds.

## Bugs in the product

| Bug | Frequency | Cause | Fix |
| --- | --- | --- | --- |
| A device called an own post saved that no relay had | 112 of the first 300 seeds | An own post that is durable and not in the outbox counts as saved. One that came from a peer, as after restoring a backup, entered the outbox only after its commit. A crash in between made the error permanent. | The store reports appends before their commit starts, so the outbox record is in the same commit. |
| A person's devices never followed the same feeds again | 1 of 9,000 | The first device linked another and was destroyed before its first sync. The identity log named a feed list whose root nobody had, and follows stayed local for good. | The identity log carries the root's signature, from which any device rebuilds the root. |
| A relay signed a receipt in a tangle that it knew to be damaged | 1 of 100,000 | Between finding a damaged record and truncating the log, the durable count still covered the lost posts. | No receipt while a repair is pending. With only this change the failing seed passes. |
| A home never fetched a tangle from one relay again | 1 of 100,000 | A dishonest relay opened a channel with a number in use. The engine ignored it, but replication recorded it, and that record outlived the link. | Replication ignores it too. |
| A device got a members-only feed before its grant existed on disk | 1 of 200,000 | The read check uses the graph, which runs ahead of the disk. A channel that opened between the grant's insertion and its commit got the feed, although a crash could undo the grant. | Access rises only with the commit, and `Synced` waits for it. |
| Two relays never linked again | 1 of 200,000 (127207) | A relay that wakes from a pause closes all its attempts, while it holds the event that woke it. That was the answer on one of them, and it became a link on a closed connection, which no timeout or event ever ends. With the lower key, the relay then refused every attempt of the other. | Only the present attempt becomes a link. |
| A home whose disk had recovered got no posts | 1 of 200,000 (150102) | Its `LinkHello` said that it could not write. It recovered before the answer came, and changes of health go only to links. The others kept it unavailable, and sent it empty inventories, so it also called itself caught up. | The dialling end repeats its health when the link is up. |
| An upload was never stored or acknowledged | 1 of 3,000, for half an hour | Two changes that each passed: messages wait while a graph loads, and idle channels take a compact form. The waiting message was dropped because its channel was not in the full table. | Look in both. |
| A member who was granted again could not save for a minute | 1 of 150,000 (2141485 at 4f98050) | The device kept to the retry time of the earlier refusal. | A control post in the feed ends the wait. |
| The offline posts of a member who was removed a second time were refused at once | 3 of 100,000 (616730 at fc99afc) | The drain window of the first removal had ended, and a new grant did not reset it. The corrected check for public feeds excuses this too, so only a directed test covers it. | A grant resets the windows of the keys that it lets write. |
| A direct sync never ended | 3 of 100,000 (613673 at fc99afc) | A sync offers a withheld feed again after any round that sent a post. With a forked key, the reconciliation resent one known post in every round to a peer that withheld the feed from a revoked device. | At most 8 such rounds. |
| New homes were current without the former ones | 1 of 30,000 (526036) | See [relay-currentness.md](relay-currentness.md#roster-changes). | The selection is repeated. |

The symptoms of 127207 and 150102 did not point at the mesh: we had suspected handoff and offers. Logging every frame
showed each cause within minutes, so that stays, at the level `trace`. The tests in `tangle-relay/tests/fleet/links.rs` inject
each event after every step of a handshake. A failing seed is no regression test, since any change of the code changes its trace.

For the feed list, letting any key name a replacement list would have let a stolen key redirect a recovery, and sending
the root with a link would not have helped a recovery.

## The large runs

| Commit | Seeds | Failed |
| --- | --- | --- |
| 0a8eaa4 | 0 to 99,999 | 64943: the third bug above |
| bee7c80, with narrower exemptions | 0 to 99,999 | 12338: the fourth |
| 5706804 | 0 to 199,999 | 107351: the fifth; 127207 and 150102: the mesh; 148807: not reproduced since, with the symptom of 20268 |
| fdbc5d3 | 0 to 99,999 | 20268: the check |
| a78118e | 200,000 to 299,999 | None |
| ab2344f, with probes of relays | 300,000 to 399,999 | 306250, 344429 and 396464: the checks |
| a97eb2a | 400,000 to 499,999 | None |
| 4f98050 | 2,000,000 to 2,149,999 | 2141485: the wait after a grant |
| fc99afc | 600,000 to 699,999 | Three endless direct syncs, three old drain windows, and 607930: the check |
| 0cd0651 | 700,000 to 799,999 | None |
| 0b4af90 | 800,000 to 899,999 | None |

A clean first 100,000 said less than it seemed to: the next 100,000 had four failures.

A test on real processes found what the simulator cannot, because its checker reads every record after a start. A relay that opened
a damaged frame kept the lost posts in its counts until the scrub reached them, 60 ms later, and meanwhile the network counted as fully
replicated. Under load 9 of 1,260 runs then wiped the other two copies too early. The store now reads such a frame's entries when it
opens, and 0 of 1,210 runs failed.

Devices rarely lack a settled post, so their claims test few of the relays' claims: 300,000 seeds never showed that new homes
called a feed current while the former ones were down. Now relays are asked directly, and a fault kills and replaces up to three.
With the rule for former homes disabled, 3 of the first 3,000 seeds fail.

## Bugs in the checks

The two with a dishonest relay were confirmed in frame-level traces, and the digest failure by the store's counts. The
other causes were inferred from the log of actions, and those failures have not recurred.

| Failure | Cause | Change |
| --- | --- | --- |
| "Current, but lacks posts" right after convergence | Convergence ignored the feed list, and a live post was still on its way. | Stricter: the feed list must converge too. |
| "A post is stored twice", "the digest does not match" | A relay dropped a tangle and began to store it again between two observations. | The checker compares the whole prefix, and reads everything again before it compares digests. |
| "Dropped when only two others had stored it" | A dishonest home altered its `Close`, and the leaving relay took that as a confirmation. | A dishonest relay counts as a possible false confirmation, and may lose its own copies. It already counted as one of the two losses. |
| "A person without a role received a post" | A dishonest home withheld the `Close` that takes a channel out of a broadcast group. | Not a violation in a round with a dishonest relay, which can read the feed anyway. |
| The checker's own read failed with `Damaged` | Injected damage was first found when the checker loaded an evicted graph, and the store rightly refused the read. | That graph is skipped on a machine with injected damage. |
| "Current, but lacks posts" on a dishonest device | The device had corrupted its own messages. | Not checked on that device in that round. |
| "Current, but lacks posts" 22 ms after convergence (20268) | The device synced an unfollowed feed for a key notice, and a live post was on its way. Convergence covered only followed feeds. | Stricter: it covers every tangle that a device calls current. |
| A substitute was current without posts that all homes had (306250) | The round ended while its link to one home was still down. The homes had stopped sending to it 100 ms earlier, and it was cut off before it could know. No rule can see that. | Stricter: convergence needs all links. |
| "Current, but lacks posts" on a revoked device (344429, 396464) | The revocation came in a `Hello`, and the relay ended the reading before any disk, and so the model, had it. | The claim is judged again once no relay has an uncommitted revocation in the feed or identity. |
| The relays lacked a post that a device had (607930) | A non-member followed a public feed, and had a post of a removed writer whose drain window had ended. Refusing it is the design, and the exception covered only members-only feeds. | It also covers a public feed, if the device has no role and such a post. |

Each of the seeds in the last four rows passes on its own commit with only the check changed.

## Review of those changes

A second reading against the promises found each old check wrong, and no product fault behind any. Four of the
replacements excused more than their cause, and 63d1a79 narrows them. Seeds 0 to 399 passed on it, which is too few to
be sure of reaching the rare cases. The first large run used the wider exemptions.

| Change | Verdict | Now |
| --- | --- | --- |
| The feed list converges | Right. `is_current` does not cover a post in flight. | Unchanged |
| The whole prefix is compared | Right. The checker's copy was stale, and a removal is still checked. | Unchanged |
| False handoff confirmation | Too loose. A dishonest relay that also had the post counted twice, so one honest copy passed. Its `Damaged` reads were ignored too. | Three distinct relays; its store must be readable. |
| Leak by a dishonest relay | Too loose. One leak excused that feed on that device for the rest of the seed. | Only posts that exist by the end of that round, or that the simulator itself submits there. |
| Refused read of damage | Too loose. Nothing checked the repair. | The peers must converge again, and then the graph is checked. |
| Currentness on a dishonest device | Too loose. Tampering ends with the process, but the exemption lasted through healing. | Only until the device stops. |

Currentness was also unchecked after any rollback or damage of a relay. The rule needs two homes that kept their disks,
so one stale disk cannot mislead, and the exemption now needs a second loss. One exemption is still wide: a relay with
injected damage may lose any of its copies until its disk is replaced, although it must fetch its share again.

In the history of `check`, `chaos` and the tests, one limit was relaxed: 00fba8b raised the memory of a tiny graph from
6,000 to 7,000 bytes when arrays became segmented. That is a cost of the change, and no promise depends on it.

## Can the checks fail?

See [planted-bugs.md](planted-bugs.md).

## The run at 6b66349

At 6b66349, 67 of the seeds 9,000,000 to 9,099,999 fail in the release profile. Few of the failures have been traced to their
cause, so some may be faults of a check. The run has not been repeated since the fixes that followed it.

| Failure | Count | Example seed |
| --- | ---: | ---: |
| A file still has an erased body after 60 s | 13 | 9059177 |
| The seed reaches the limit of a million steps | 12 | 9013869 |
| `unsaved_count` is too low after damage to the device's store | 9 | 9008186 |
| An event is missing, repeats, or is not of a message | 9 | 9044379 |
| An own post stays unsaved | 6 | 9010183 |
| Posts stay unsaved over a narrow link | 3 | 9054267 |
| A request to join has no answer | 3 | 9017106 |
| A device or relay lacks a body that a home has | 3 | 9070025 |
| Posts or followed feeds do not converge | 3 | 9099698 |
| A relay with a damaged store serves an erased body | 1 | 9028871 |
| Damage costs a device a further post | 1 | 9093811 |
| `is_current` lacks a post that two homes had | 1 | 9089078 |
| A revocation does not reach the homes past a full quota | 1 | 9015648 |
| A shown post disappears from a device that left the feed and joined again at once | 1 | 9016567 |
| A busy store refuses a workload's call | 1 | 9065775 |

Only the dev profile checks that no node's thread waits for the disk. Two of its seeds 9,100,000 to 9,101,499 fail: a device
waits while it answers requests to join (9101001), and a relay's index keeps an erased body (9100359).

Seeds 0 to 999 find each of the 19 planted bugs, and pass without them.

## The runs at 63256e0, c11a8b3 and 4971431

At 63256e0, 5 of the seeds 9,800,000 to 9,819,999 fail in the release profile.

| Failure | Seed | Cause |
| --- | --- | --- |
| An identity post counts as saved by a feed's homes | 9812041 | [Fixed since](bugs/feed-receipts-save-identity-post.md) |
| A shown text turns into `awaiting_key` when its feed is followed again after an edit | 9801839 | Not traced |
| A device lacks a body 10 s after healing | 9800652 | Not traced |
| A request to join has no answer 10 s after healing | 9810129 | Not traced |
| A relay's store stays incomplete for 20 s | 9819740 | Not traced |

At c11a8b3, 10 of the seeds 10,000,000 to 10,029,999 fail, and none is traced.

| Failure | Seeds |
| --- | --- |
| A device lacks a body or a file after 10 s | 10007473, 10011671, 10020440, 10026553 |
| An own post is not saved in time | 10001323, 10010387, 10011621, 10028190 |
| A relay's store stays incomplete for 20 s | 10020436 |
| The setup of `stolen-disks` meets a busy store | 10013991 |

At 4971431, 18 of the seeds 11,000,000 to 11,059,999 failed. The files of the bugs name the seeds that were traced, as does
[the list of false failures](bugs/simulator-false-failures.md).

At d9c3842a, 9 of about the first 4,000 seeds from 31,000,000 failed.

| Seeds | Cause | Outcome |
| --- | --- | --- |
| 31001520 | With two homes absent, a shared invite's reservation waited without end, and the request had no answer | Fixed |
| 31003987 | An app ignored the roster, and all relays of its ticket were draining | Fixed |
| 31000775 | One commit deleted a feed and stored a part of it again, which the check took for a loss. Behind that, the deletion had taken the feed's read markers | The check and the product are fixed |
| 31000011 | The check counted a repair's commit behind a stalled disk as a loss | The check is fixed |
| 31000176, 31003086 | The 60 s for an erasure began while the request of a failed restore kept the copy | The check now waits for that request's timeout first |
| 31003425 | The check expected held posts to outlast a deletion on a full disk | The check is fixed |
| 31000878, 31003323 | Two delays of relays | [Open](unconfirmed-findings.md) |
