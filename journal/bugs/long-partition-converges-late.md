# long_partition_converges_late (a limit)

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

**The wrong posts.** A repeat with the released build, 120 devices and 25 posts/s, failed with 3 `wrong_post`, each an event with an empty
text. The benchmark now counts such a post as shown from the `post_update` or `key` event that provides the text. With that, 250
devices at 55 posts/s passed: 15 of 1,863,914 `post` events had the state `awaiting_key`, none had `missing`, and each text arrived. So
the check was wrong, and the product did what its API documents. We did not trace which epochs those posts lacked.

**The budget.** That run converged in 37 s, with 260 processes on four cores that builds also used. With 50 devices on four such cores it took
10.3 s, and a device used 0.34 CPU-seconds of the first ten on average, and at most 0.85. Every device must verify every post, so no
design bounds the time on a core that any number of devices share. The promise now states 2 CPU-seconds for each device, which covers
50,000 posts at the 18 to 27 µs measured above and in the case. The 81 s was not reproduced, and a run with that budget on idle machines is still due.

**Test.** The case `long_partition_converges_late`, an expected failure: 50 devices on one core exchange 15,000 posts. Its first run took
13.4 s, with 12.9 s of CPU time. It is marked as racy, since a faster core passes. An earlier form with 2,450 posts converged within 10 s.
