# Fault runs on real processes

**Question.** Do the promises hold for what a client sees? The checker was written from the documentation and the HTTP
API alone, so that it would not share the implementation's assumptions. `docs/promises.md` has the current counts.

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

## Faults of the checker

- **Held posts that are dropped at once.** The check only followed posts that a device had called `held`, so it missed
  the planted bug that never holds any. A valid post that is unknown after its import is now a violation too.
- **The reported convergence time** was wrong twice; the verdict never used it. It first ignored devices that changed only
  once after healing, and reported 0 ms. It then reported 10.1 and 12.0 s, because a new follower's `is_current` was
  false in one read between two polls, and the snapshot counted as a change. It now uses the polls alone.

## Decisions

- **Signed posts come from exports.** `GET /v1/posts/{id}` has neither proofs nor subjects, so the reference rules cannot
  run on it. Its verdict and parents are compared with the export.
- **Held posts come from imports** of a single post. Sync sends ancestors first, so partitions alone are not expected to
  produce any.
- **`is_current` is checked only for posts saved before an earlier healed interval.** "Every post saved before the
  reconnect" is not promised: two homes can sign receipts while the third, which answers, has not got the post yet.
- **Namespaces have no names.** Each belongs to a child process, so no cleanup code has to survive SIGKILL. After a
  SIGKILL of the command, none of a run's 8 namespaces had a process left.
- **Read-backs can fail.** Replacing all three relays' data with backups from 3 s before a kill violated
  `saved_posts_survive` in all 16 feeds.

## Open

In a new network of three relays whose third had never started, the other two saved and served posts. After both were
killed and restarted, no feed became current within 10 s.
