# Findings without a test

Models that tested the fixes saw these. None has a short script, and few have a traced cause.

| Finding | Evidence |
| --- | --- |
| Behind 300 uploading feeds at 200 kB/s, a new post uploads after 8 s | Seen while testing receipt requests |
| After a partition of 15 s, emulated saves took 14.9 s and deliveries in the background 94 s | `bench city` with 20 relays on a busy machine, after the refills were paced. Real devices with small feeds [converge within 0.5 s](metastability.md#churn-and-healing-without-cpu-time) in virtual time |
| An upgrade turned a `missing` post into `edited` without a `post_update` | One run |
| A save took over 5 s when the leader's disk hung just after another home had returned, and before its inclusion. The hang is noticed after 3 s, and the gateway then holds the receipts for up to 4 s while it expects a view | Simulator seed 31000878 at d9c3842a |
| A save took over 5 s when a voter's disk hung 0.2 s after an election, while another voter had been wiped and not yet replaced. The hang is noticed after 3 s, and the log's recovery and its election took 1.6 s more | Seed 50006130 at 14d27f38, and similarly 50038384 at 3da8562b |
| A save took over 5 s at a home that was short of CPU and copying a megabyte. Its gateway left it only after 4.6 s, when another relay stopped counting as slow | Seed 50026014 at f6174c7a |
| A removed admin's last post stayed unsaved, with `grace_period_ended`. A wiped home behind a partition had made it name its final heads and sent it no revocation, so the device went on signing. The post came eight days later | Seed 50026856 at cb951b54. Why that home saw a revocation is not traced. In 50040588 at e190b286, the relays lacked a post that a removed writer signed months after the removal |
| At 32 kbit/s, a post stayed unsaved for 60 s. Gateways ended its sessions, one of them after 0.4 s, while they queued the first window of another feed, of 512 kB | Seed 3680 at cb951b54. Probably not the product: a quarter of the seeds count each queued byte 64 times, so that one window exceeds the limit on a device's queue |
| A message had no event 10 s after healing. It lacked its key, and probably arrived so late that the event's wait of 7 s ended after that | Seed 50028910 at cb951b54, in post format 2 |
| After a purge of thousands of posts and a wiped disk, the status showed missing copies for over 20 s. Each offer of retained copies ends at its first read from the disk, so on a relay without a cache it had one to three | Seed 50029841 at cb951b54 |
| On a local network without an uplink and with two withholding devices, a reader lacked a new post after 10 s. Another device had signed its removal 3 s before the post | Seed 5801324 with the workloads `encryption`, `key-requests`, `rotations`, `local-network`, `background` and `stalled-disks`, shortly after fc7fb21d. It has no key request |
| After a dishonest relay had led the fleet log of three relays, and another was wiped, the log had a leader and no further view, so a feed was not current. The third relay had committed beyond the leader's last entry, probably from an altered message | Seed 50036444 at 3da8562b. Raft does not tolerate a dishonest leader, and `network recover` does nothing while there is a leader |
| An own post stayed unsaved although three relays had signed receipts that name it. It is probably an offline edit of a post that another device had deleted weeks before | Seed 50037019 at 3da8562b |
| A feed waited for an absent relay, although the simulator counted its partners as intact. A view had excluded four of six relays and left a gap, so the check may be wrong | Seed 50037630 at 3da8562b, in post format 2 |
| With `absent-relays`, `firewalls` and `read-errors`, a feed was not current 10 s after healing. The log had a gap | Seed 50039665 at 3da8562b. Not traced |
| After the homes' retention period, a person's other device could not restore a deleted post with a file: `NoRetainedCopy`. It had the text before the deletion, which came 250 ms after the post. Why it lacked bytes is not traced | Seeds 53001311 and 53002819 at 8cc05553, both with `local-network`. With only `encryption`, `own-copies`, `local-network`, `changes` and `two-homes`, 2 of the 120 seeds from 55000000 fail so, and 1 at 8695c04b (55000021) |
| `publish` signed a post and then returned a read error. The read that failed is `list_heads` in `find_usable_epoch`, which `encrypt_bodies` repeats after it announces an epoch. So the signed post is probably that announcement, and no message | Seed 53000155 at 8cc05553. It passes at 8695c04b, but the keyring's code is the same |
| A read marker did not reach the person's other devices 10 s after healing. The commit after the marking failed once. The device was connected and watched the mailbox, but no `MailboxPut` of it reached its gateway. Why is not traced | Seed 53000019, at 8cc05553 and at 8695c04b |
