# long_partition_converges_late (open)

**Found by** a model that ran the city benchmark on many machines.

**Symptom.** After a partition of 600 s, with 50 devices on each core, convergence took over 81 s, and four devices never finished.

**Attempt.** We looked for repeated work and for retries that feed the overload. These are single runs of `bench city` at f72bd3a, on a
machine with four runnable threads for each core. The first used `bench city host` in 15 network namespaces.

| Run | Converged | The devices' CPU time | For each delivery |
| --- | --- | --- | --- |
| 10 relays and 250 devices at 25 posts/s, a fifth cut off for 600 s. The 50 cut devices share one core | p99 of 19 s | 15 s on that core, in the first 18 s | |
| 50 devices on one core, which wrote 3,800 posts while all relays were down | 14 s | 12 s in the first 12 s | About 0.15 ms |
| The same with four times the posts | 26 s | 24 s in the first 24 s | About 0.07 ms |
| A backlog of 40,000 posts for 49 followers, on four shared cores | 26 s | 53 s | 0.027 ms |

The core is busy until the devices have converged, and the cost of a delivery falls as the backlog grows. The profiles are flat, and
start with signatures, hashes and key agreement. After the healing, the 50 cut devices left a gateway for lack of progress 4 times,
and a slow relay 43 times. So we found only CPU cost, and did not reproduce the 81 s.

In the first run, 3 of 886,329 `post` events came without their text, as documented for a late body or key. The one device that we
examined had its two texts afterwards. The benchmark ignores the later event, and so reported two devices that never finished. That
may explain the original four. Why those texts were late was not traced.

**Test.** The case `long_partition_converges_late`, an expected failure: 50 devices on one core exchange 15,000 posts. Its first run took
13.4 s, with 12.9 s of CPU time. It is marked as racy, since a faster core passes. An earlier form with 2,450 posts converged within 10 s.
