# Fault runs on real processes

**Question.** Do the promises hold for what a client sees? The checker was written from the documentation and the HTTP
API alone, so that it would not share the implementation's assumptions. `docs/specification/promises.md` has the current counts.

## Bugs found

Seeds 1 to 26 ran at 7236527, at load averages of 133 to 513, and 19 of them failed. None lost a saved post, showed an
invalid one or missed the 10 s limit; the slowest convergence took 7.6 s.

| Symptom | Seen | Cause |
| --- | --- | --- |
| `GET /v1/posts/{id}` went from `held` to 404, and the post was shown 0.02 to 4.7 s later. | 38 times in 17 seeds; first in seed 1003, one of four earlier trial runs | The graph had released the post, and its commit was not yet durable, so the read reported it as unknown. |
| Two devices had one `digest` and different `concurrent_with_revocation` labels. | Seeds 1, 22 and 25 | The label came from a revocation in memory that the digest did not cover yet. |

Both have one root: graphs run ahead of the disk. 3900fbb answers a read only once what it saw is on disk. Seeds 1 to 20
and 1003 then passed with the same workload and limits, and so did 15 new seeds. The machine was less loaded by then (53
to 240), which narrows the window of both bugs, but seeds 21, 22, 24 and 25 hit them at a similar load.

The runs with full disks, roster changes and the check of revocations in a post's past found three more. None lost a post.

| Symptom | Seen | Cause | Fix |
| --- | --- | --- | --- |
| A revoked laptop got posts of a public feed that had its revocation in their past, 7 of them in 1.2 s in one run. | Seeds 204, 207 and 209, of 201 to 209 | The read check allowed a public feed before it looked at the key revocations that the feed links. Only the gateway ended the reading, once it heard from the identity's home, which a cut link delays. | 13329fd |
| One `digest` had different labels, on a device with a full disk. | Seeds 210, 212 and 216 | After a failed write, reads no longer waited for the disk, so a grant in memory removed labels. | fcc154a refuses such reads |
| A held post became a 404, on a device with a full disk. | Seeds 215 and 216 | The same: its ancestors had released it in memory. | fcc154a |

The last two are the first two again, on a path that 3900fbb had left out. They need a grant or an import at the right
moment, so the rounds met them in only 4 of 19 runs. The scenario `full-disk` was written to arrange both. After the
fixes, seeds 210, 212, 215 and 216 passed, 204, 207 and 209 showed no violation, and neither did seeds 301 to 320 at 6ae73bb.

## Faults of the checker

- **Held posts that are dropped at once.** The check only followed posts that a device had called `held`, so it missed
  the planted bug that never holds any. A valid post that is unknown after its import is now a violation too.
- **The reported convergence time** was wrong twice; the verdict never used it. It first ignored devices that changed only
  once after healing, and reported 0 ms. It then reported 10.1 and 12.0 s, because a new follower's `is_current` was
  false in one read between two polls, and the snapshot counted as a change. It now uses the polls alone.
- **Scenarios started before loopback was up**, because the rounds' setup enabled it. One run failed to bind a port.

## Review of the checker

A second model, which had not written the checker, read it and its history against the documentation. No commit had
loosened a verdict: the two changes to the convergence time affect only the report. These gaps were closed:

| Gap | Now |
| --- | --- |
| A run passed if one saved post was read back, even if other checks had nothing to judge. | Every check must have an assertion. |
| The owner's member list decided who had to converge, and nothing checked that list. An empty one exempted everybody. | Permanent members always count, and lists are compared with the reference rules. |
| A device that never got receipts, or refused every publish, violated nothing. | `own_posts_get_saved`, `authorized_writes_are_accepted` |
| A revoked key could read until the end of the next healed interval, 10 to 25 s. | It may never get a post with its revocation in the past. |
| An outsider's control posts were not looked at. | Its export must be empty. |
| Authors were alive after each wipe and uploaded again, which hid missing copies. | Scenarios destroy the author first ([planted-bugs.md](planted-bugs.md)). |
| No forged post had a bad signature or a revoked key. | Imports have both. |
| The shown posts of a feed that nobody exported were not counted as unjudged. | They are. |

Ten documented promises had no check, and now have one. Two first drafts were wrong, not the product: an app gets a 404,
not a 403, for a post outside its scope, which hides more; and a stolen key's post on top of the thief's own late post is
valid, so the forgery must descend from the new key's post.

## Decisions

- **Signed posts come from exports.** `GET /v1/posts/{id}` has neither proofs nor subjects, so the reference rules cannot
  run on it. Its verdict and parents are compared with the export.
- **Held posts come from imports** of a single post. Sync sends ancestors first, so partitions alone are not expected to
  produce any.
- **`is_current` is checked only for posts saved before an earlier healed interval.** "Every post saved before the
  reconnect" is not promised: two homes can sign receipts while the third, which answers, has not got the post yet.
- **A full disk is a file size limit**, set with `prlimit` on the running process. Unlike a small tmpfs, it keeps real
  `fsync` calls, needs no mount, and also fails writes into the segment's preallocated end.
- **`strace` stalls `fsync`.** A relay that cannot write soon stops being asked for receipts, so failed writes do not
  reveal an early receipt. A stalled one stays healthy. Of the scenario's four outages, one caught that planted bug.
- **Namespaces have no names.** Each belongs to a child process, so no cleanup code has to survive SIGKILL. After a
  SIGKILL of the command, none of a run's 8 namespaces had a process left.
- **Read-backs can fail.** Replacing all three relays' data with backups from 3 s before a kill violated
  `saved_posts_survive` in all 16 feeds.

## A limit that the runs found

In a new network of three relays whose third had never started, the other two saved and served posts, but called no feed
current. Two empty relays cannot tell that from the loss of both disks. `tangle network bootstrap` now tells them.

## The runs at 6b66349

| 20 runs at the default size: seeds 901 to 920, at 6b66349 | Count |
| --- | --- |
| Runs that pass | 18 |
| Runs in which a feed was not current 35 s after healing, with one relay absent, one wiped and one removed (seed 907) | 1 |
| Runs in which a device took 11 s to converge, because it left a silent connection late (seed 901) | 1 |
| Violations of any other check, in 30 million assertions | 0 |
| Accepted publishes; of those, seen saved (of a batch, only the last post is polled) | 221,956; 171,392 |
| Shown posts that no export had, so that the reference rules could not check them | 73 |
| Last observed change after healing, in 100 intervals: median; maximum | 2.8 s; 11 s |

Each run had an 8-core VM and the release profile, at load averages of 12 to 68. Another failure was one
of seed 411, on d82e1bb with the relay of 4eabe3c: a removed member got three posts during a partition, from a device that had
been offline since before the removal.
