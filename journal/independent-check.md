# An independent check of the promises

The fault runs and the simulator were written beside the product, so they share its blind spots. Before release 0.2, a model that had
written none of the code listed the promises of the brief and the manual, drove real relays and devices under faults, and checked the record
with a checker of its own. Its scripts are not in this repository. Each finding has a test here.

## The promises

| Area | What was checked |
| --- | --- |
| Durability | Saved posts and files survive, and shown posts stay |
| Agreement | One timeline and order; convergence within 10 s; the rules for concurrent edits, deletions, restores and hiding |
| Authorization | Only authorized posts are shown; roles, labels, cascades and `undo`; outsiders, removed members and revoked keys read nothing later; apps stay in scope |
| Currentness | `is_current` means every post that was saved before the connection |
| The API | Idempotency keys, atomic batches, each `post` event once, `post_update`, no 500 and no crash |
| Erasure and search | Erased text is not served or found, and leaves members' disks; search finds every match; relays have no members-only text |
| Community features | Reactions, pins, read markers, muting, approvals, reports, purges, requests, blocks, conversions and push notifications |
| Operations | A drain ends, and all copies return |

The load did not cover power loss, recovery, held or forged posts, grace and retention periods, quotas, damage, wrong clocks, the local network, the browser
device, upgrades or the city's scale. [Further runs](#further-runs-on-947ef26e) covered some of those.

## Method

A run has 9 to 20 relays and about 40 devices, each in a network namespace, and takes about 7 minutes on 1.5 cores. It uses only the command line and
the HTTP API, and records every call, response, event and push request. All features run at once, in feeds of both post formats and in two that get converted.

Each of five rounds has 35 s of faults, and then heals, except that two relays are always down. Relays are killed, paused, wiped, partitioned, starved, added and drained,
and the fleet log loses its leader and its quorum. Devices are killed during writes, stay offline for rounds, and are stolen. The 10 s of convergence count
from the end of the last fault or call. Once, a call ended 11 s after the faults. At the end all devices are killed and a relay is wiped, and a device that was off since the setup reads everything.

The checker has 43 checks. It treats each changeable value as a register, which must hold a write that no later, acknowledged write has replaced. The posts that a device
had when it said `is_current` are the first `post_count` of its event stream, so every poll is a probe. To show that the checks can fail, the record was corrupted in 44 ways,
at least one for each. All were detected. Two later records each hid one: the load had restored every deleted public post, and reactions to newcomers' posts were not checked. Both gaps are closed.

## Results

The machine had 32 cores and a load average of 70 to 170, and of 15 to 90 in the last two rows. The load grew during the first runs, and a trial run is not counted.

| Build | Runs | Calls | Events | Saved posts | Changes | Faults | Checks that failed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 14d27f38 | 16 | 526,133 | 4,389,327 | 289,771 | 34,003 | 3,029 | By the findings below |
| 7dbadef9 | 5 | 167,603 | 1,411,816 | 86,188 | 10,957 | 919 | By the findings on reinstatements and evicted texts, and once by the limit on approvals below |
| A development build shortly before 8f39ae2c | 2 | 62,939 | 553,554 | 33,700 | 4,011 | 367 | One slow download |
| 8f39ae2c | 6 | 183,043 | 1,604,207 | 103,090 | 11,511 | 1,057 | None, once the checker allowed a deletion to win over a concurrent restore |
| fc7fb21d | 2 | 73,045 | 679,552 | 39,118 | 5,849 | 383 | None |
| 947ef26e, run by a second model with the same checker | 6 | 226,726 | 2,153,605 | 127,398 | 17,535 | 1,160 | One run failed the check of requests, by [the checker's error](#where-the-checker-was-wrong) |

No run lost a saved post, repeated or lost a `post` event, showed an unauthorized post, or found an erased text. In the 145 healings up to 8f39ae2c the median time to
equal digests was under 2 s. The longest took 9.5 s, of which a thread had waited nearly all for a CPU. In the 40 later ones, the longest took 3.6 s.

Three documented limits occurred, and the checker counts them apart. These counts are of the runs up to 8f39ae2c:

- A reader was current without a post that was saved during a partition in 283 of 47,102 probes. Wherever the homes were recorded, the author's side had fewer than two included ones.
- An approved newcomer waited while two homes of the feed were absent.
- Under faults, 10 of 448 mentions sent no push notification on the builds after 14d27f38, and 3 sent two. In the three losses that were examined, at 14d27f38, the homes were or may have been down. After healing, all 260 sent one.

The six runs on 947ef26e had the seeds 50 to 55, and four of them started with 18 relays. They had 40 such probes of 13,017, and one such approval. Under faults, 9 of 228 mentions
sent no notification, and one sent more than one. Those nine were not examined. After healing, all 120 sent one.

## Further runs on 947ef26e

Some [recovery mechanisms](recovery.md) act only from 16 relays on, so these runs had 16 to 24, in network namespaces. Twelve devices posted texts and files to 36 feeds of format 1, at about 70 posts a second.
A second, smaller checker required convergence within 10 s, one order, and every accepted post exactly once with its text. At the end all authors were killed and two relays were wiped, and two devices
that had been off since the setup read all posts and files. A control run wiped half of the relays, and that checker reported the lost posts.

In the upgrades, all relays and eight of the writers started on 90e0eba8. The relays moved to 947ef26e one at a time, as did two of those writers. One of the two final readers ran 90e0eba8.
After the upgrade two relays were killed, and then a further third of the fleet for 8 s.

| Scenario | Relays in each run | Result |
| --- | --- | --- |
| An upgrade by the manual | 20 | Passed |
| An upgrade with SIGKILL, and two wiped disks | 18 | One feed was not current |
| An upgrade during partitions, pauses and kills, with an old relay that returns at the end | 17, 18 | One feed in each was not current |
| The same, with three quarters of the relays starved three times for 12 s | 18, 20 | Passed |
| An upgrade, then an addition, a weight and a drain, with old devices | 16, 18, 24 | Passed |
| No upgrade: clocks wrong by -400 to +40 days, damaged logs, rolled-back directories, a damaged and an intact import, and a recovery with two relays absent | 16, 18 | Passed |

The nine upgrades had 76,582 accepted posts and 2,255 files, and the other two runs 8,494 and 269. None was lost. A trial upgrade to fc7fb21d passed too, and is not counted.

In each of the three failures, the two relays that were killed within 50 ms of each other were both homes of that feed. It was not current for the 30 s until they returned, which is a
[documented limit](../docs/specification/currentness.md#limits). The five later upgrades killed them 5 s apart. Every other convergence took at most 5.3 s.

`tests/power-loss` passed once, with six cuts and 2,927 accepted posts, of which 2,922 were seen saved.

Neither checker covers these promises of the [specification](../docs/specification/promises.md) and the guide:

- Held and forged posts, grace and retention periods, quotas, and full or stalled disks.
- An invite's uses, expiry and withdrawal, and the answer to a refused request to join.
- That exports lack plaintext and deleted text, and the guards of the API, the roster and a closed network.
- Recovery without a relay or in format 2, provisional relays, the local network, typed data, the removal of a photo's metadata, and the browser device.
- The bounds on convergence after 160,000 lost channels, and with members who do not answer for a key.

## Findings

All are fixed. Eight of the eleven are in converted feeds, where a feature looked at only one of the two tangles.

| Finding at 14d27f38 | Found by | Fixed in |
| --- | --- | --- |
| A grant that a purge had cancelled, but that arrived later, made the purge impossible to undo. The posts were erased after their retention | A script, while tracing the next | a98f60e0 |
| A converting device that got a removal's copy before its original granted the role again. A reinstatement then left the earlier posts removed, and reported success | The load | e3be2975 |
| A reinstatement without reachable copies granted the role, and could not be repeated | The load | a98f60e0 |
| With a storage budget, a page across a conversion failed with a 404, or lacked the evicted texts | The load | e3be2975 |
| A conversion removed every member's unsent draft from the page | Reading the page's code | 14dbf860 |
| A conversion ended the push notifications of members whose devices were closed | The load | 3aeface1 |
| The list of notifications lost an unread mention after 200 later posts | The load | 3aeface1 |
| A reply to a post from before a conversion notified nobody | A script | 3aeface1 |
| A feed that was muted before its conversion had entries in that list | The load | 3aeface1 |
| A warning about the predecessor's lapsed members could not be dismissed | The same calls on a plain and a converted feed | e3be2975 |
| A converted feed took a 21st pin, and dropped its oldest | The same | e3be2975 |

One observation is unexplained. A file was not downloaded within the client's 10 s right after one home was wiped while another was absent, at a load average of 150.
That run's data was gone before anyone could tell whether the file was late or lost. The client now waits 35 s, since the device waits 30. Later downloads in that situation took up
to 8.4 s and succeeded, and three repetitions with nothing else running on their relays took at most 0.7 s.

## Where the checker was wrong

| It reported | The cause |
| --- | --- |
| A false `is_current` without a partition | The events of posts under a private epoch are sent with their key, after those of later arrivals. The device had the posts, as its `post_count` showed |
| A current, empty feed | During a conversion, the owner's other device listed the successor apart for a second |
| A thief's posts without a label | The key notice was still pending, and had seen them when it was signed |
| A hiding or a restore without effect | Hiding a removed post changes nothing, and a concurrent deletion wins |
| A pin that took effect despite a 404 | The same client had unfollowed the feed before the response was read |
| Two missing requests, at 947ef26e | The load had not answered them, since their feed was unfollowed at that moment. The recipient later blocked the sender, which hides them. The checker still lacks that rule |

At first it printed three examples for each check, and one finding hid another behind them for half an hour. It now prints examples that differ.
