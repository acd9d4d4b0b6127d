# The simulator's failures before release 0.2

At 160986b7, five of 5,500 seeds failed or did not end, and none was traced. Seeds from 50,000,000 on then ran on each newer
build, a quarter in post format 2, each in a process with a limit of 60 CPU-seconds. A seed reproduces only on its build.

## Bugs in the product

Each has a test that fails without its fix. None lost a saved post.

| Seed | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 42003786 at 160986b7 | A drain never ended | A leader committed its own removal, which its predecessor had proposed. The Raft library keeps such a leader and drops all of its proposals, so the log never had another view | It resigns |
| 50000264, 50008284 at 14d27f38 | No leader, with one of four relays absent | The replacement of an absent voter left two, and one of those failed | [Three voters add first](#replacing-one-of-three-voters) |
| 50018010 at f3fb08e0 | A livelock, with 10,000 changes of the voters | A dishonest relay announced a Raft ID of another key. It was added, counted as destroyed, and removed, without end | It is no candidate |
| 2337 at 8f39ae2c | A leader never committed | It had stored an altered entry of term 34 before one of term 3 | An append's terms must ascend |
| 42003673 at 160986b7, 50004167 at 14d27f38 | A removed writer's posts stayed unsaved until its next connection | The answer to `FinalHeadsRequired` waits for the channel's sync. The end of a refill had reset that progress, and left the new channel to the same timer | The channel's sync is recorded separately |
| 43001002 at 160986b7, 50000515 at 14d27f38 | No post was saved in 60 s at 32 kbit/s | In format 2, a receipt request names each post in 64 bytes. The repetitions filled the send queue, so no upload got a turn | 16 IDs a second while the queue is busy |
| 50001190, 50003262 at 14d27f38 | A download of format 2 never started | A parked read ended the turn that had opened an empty page, and nothing made the channel ready again | The read precedes the change, and an open page is work |
| 50001002 at 14d27f38 | Two devices kept different read markers | A left feed's record is neither sent nor kept, and a new follow compared nothing | A follow compares the feed with the mailbox |
| 50005343 at 14d27f38 | No push notification | A failed read of the subscriptions was not repeated | It is |
| 50021903 at f6174c7a | The device's thread waited for the disk | An unblock read the identity log after it had signed its annotation | It reads first. Only the `contacts` workload tests this |

The first guess for 42003673 was the power loss that preceded it, and for 42003786 the handoff. Neither was involved.

## Replacing one of three voters

| Option | Result |
| --- | --- |
| Remove first, as before | The two that remain need each other. If one fails before the addition, the log is blocked even after the removed relay has returned |
| Remove first, once the others have acknowledged a new entry | Fixed 50000264, in which the second failure preceded the proposal. In 50008284 it came between the removal and the addition |
| Joint consensus | Has no such window, but changes the stored state and the messages. Not built |
| Add first (chosen) | Four voters need three, so only two absent relays block the log. The cost: the new voter's failure in that window blocks it too, until either returns |

A destroyed voter never returns, so it is still removed first. So is one of five or seven.

## Search

One seed in about 1,000 did not end: those with both `search` and `long-history`. A page of the product's search is linear in
the entries without an index. The simulator read thousands of results three at a time, and started again after each parked read.
With larger pages and kept progress, twelve such seeds took 7 to 66 CPU-seconds. Each page also decrypted all messages with the
timestamp of its last result, which the product no longer does. That has no test of its own.

## Checks that were wrong

[changed-checks.md](changed-checks.md) has a separate review of most of them.

| Seed | The check's mistake | Now |
| --- | --- | --- |
| 42002672 at 160986b7 | An app's scope covers the successor of its feed | Only that successor is exempt |
| 60000212 at f6174c7a, with `cascades` and `conversion`: 7 of 1,000 seeds | A conversion copies one of a member's grants, which can be the thief's repetition of the owner's. The unreproduced failure of seed 9022 had the same workloads and message | Grants in the predecessor count, while the role is live there |
| 60000249, with the same workloads | A copied removal cancels the grants whose roles its original had not seen | Only those are exempt |
| 50008078, 50009104 at 14d27f38 | Substitutes act for excluded homes, so one can be the absent relay's partner | A pair counts if it acted in some view |
| 50016395 at f3fb08e0 | A dishonest relay's false report can replace a store long after it has turned dishonest | Each such replacement counts as a loss |
| 50027136 at 66abb5e4 | A checkpoint that excluded the absent relay preceded both its absence and the loss of another store | It must have the running relays' stores |
| 50012972 at 14d27f38 | A restored snapshot may hide a post whose other signer is absent, which is a stated limit | Only such posts are exempt |
| 50015747 at 14d27f38 | An owner who cancels a request to join keeps the role | Owners are exempt |
| 50012840 at 14d27f38 | An author's restore does not undo a purge | Removed targets are exempt |
| 50022281 at f6174c7a | No invite is decided while two homes are absent, as documented | That is exempt |
| 50030395 at cb951b54 | A removal had erased the shown text, and a later edit awaited its key | Exempt while the original is missing |
| 50025365 at f6174c7a | A conversation whose grant had failed was no known feed | It is known |

Two checks of `moderation` were too weak. That of purges ran only without other workloads, so in no drawn seed. That of reports
exempted everybody with a revoked key.

## Earlier findings

- Two posts stayed unsaved for 20.5 s with one home absent, before the fleet log. `absent-relays` and `sudden-absence` require the
  save within 10 s, and no seed here showed that.
- Of three relays, two recovered the log while the third could not write, and one of the two stopped. Two voters need each other.
  `network status` says that the log has no leader, and to start the unreachable relays or recover it.

## The runs

| Build | First seed | Seeds | In format 2 | Failed | Over the limit |
| --- | --- | --- | --- | --- | --- |
| 14d27f38 | 50,000,000 | 15,935 | 3,980 | 24 | 18 |
| The first fixes, later rebased (f3fb08e0) | 50,015,935 | 5,834 | 1,460 | 3 | 0 |
| f6174c7a | 50,021,769 | 4,582 | 1,141 | 14 | 0 |
| 66abb5e4, with uncommitted changes | 50,026,351 | 3,151 | 789 | 4 | 0 |
| cb951b54 | 50,029,502 | 1,425 | 360 | 2 | 0 |
| cc1a2303 | 50,030,927 | 3,067 | 764 | 0 | 0 |
| 3805025c before its rebase (3da8562b) | 50,033,994 | 6,300 | 1,576 | 5 | 0 |
| e190b286 | 50,040,294 | 3,567 | 890 | 1 | 1 |

The first build has the release profile, and the others the dev profile. From f6174c7a on, seeds combine the workloads of features.
Seeds 50007383, 50007983 and 50015678 passed after the first fixes and were not traced; their traces may merely have shifted.
