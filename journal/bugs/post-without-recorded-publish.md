# A post without a recorded publish (not reproduced)

**Report.** In a test of 90e0eba8 that killed, wiped and replaced devices, one device showed a post that the test could match to no publish.
It was seen once, and that history was not available here.

**Method.** Eight devices of four people published posts, batches and files on three or five relays, all of 121dd67d. Two of the nine runs
began on 90e0eba8 and upgraded. Each attempt had a unique text, and was recorded before it was sent. Half had an `Idempotency-Key`, and were
repeated until answered. Devices got SIGKILL at random, and in four runs also within a publish. Relays were killed, paused and wiped.

Every post in a timeline or an event had to have the text, feed and key of an earlier attempt, and no attempt could have two post IDs.
The checker reported a planted unknown post and a planted duplicate.

| In nine runs | Count |
| --- | --- |
| Attempts | 20,347 |
| Devices killed; wiped and replaced | 2,294; 56 |
| Attempts whose connection broke; those with a key | 1,117; 523 |
| Of the 1,117, never answered | 627 |
| Of those, shown by a device | 371 |
| Posts that no attempt explains | 0 |
| Attempts with two posts | 0 |

**Conclusion.** A kill between the commit and the response is common, and the post rightly stays. A test that records a publish only on its
response would have reported 371 unexplained posts here. That is the likely cause of the report, though not a proven one.

Kills alone duplicated nothing. [Damage to the log can](restored-copy-loses-idempotency-key.md).
