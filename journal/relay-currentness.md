# How a relay knows that a feed is current

[quorum-reads.md](quorum-reads.md) later added a second home to each read, and replaced the mark of a kept disk.

## Problem

A relay may call a feed current only after reconciling with the reachable homes. A reconnecting device opens about 30
feeds, nearly all of them cold, and the relay holds 70,000. The time to current is the project's main number, so the
proof must not be made while the device waits.

## Options

Only the last was built. The costs of the others are estimates.

| Option | Cost |
| --- | --- |
| Open replica channels when a device asks | One round trip between relays, and two channels, for each cold feed of each reconnect |
| Keep a channel for every stored feed | 140,000 channels, all reopened after each restart |
| Fixed partitions with one digest each | Small comparisons, but 16,384 partitions give each of 1,000 relays 49 ± 7, and three relays would compare all of them |
| One inventory for each link, then offers | 70 bytes a feed and link at link-up, and nothing when a device asks |

An inventory also covers the feeds that it does not list, so an empty feed needs no state. That works because a home is
active in every view that reaches it: what one relay owes a home does not depend on its view. Substitutes have no such
property, so they use channels, and pay the round trip.

## Decisions

- **All reachable relays, not only the homes.** After several roster changes, or after all three homes were down, the
  posts are on relays that are not homes. Three empty homes would satisfy "all homes". So the first claim of an epoch
  waits for every linked relay's inventory, unless a current home vouches for the feed.
- **A closed connection is not a partition.** Read strictly, a relay that loses both other homes could never stay current,
  and the rule's "a current one" would have no use. A relay gives up its claims only when at least half of the roster is lost
  by timeouts. A killed process closes its connections, and saves nothing.
- **"Kept its disk" is a stored mark,** not "the directory was not empty". Otherwise a relay that restarts halfway through
  its refill would count. A backup has the mark removed.
- **A failed write makes a relay unavailable** in every view, its own included. Otherwise a full disk on the serving home
  would block publishing, with two healthy homes beside it.

## What went wrong

- **Endless handoff.** With one link between two homes cut, each of them sees the fourth relay as active, while that one sees
  all three homes and hands its copy off. The closed channel caused a new offer, and a new copy. In the virtual-time test
  the substitute stored 2,564 posts of a 21-post log in 400 s. I had expected a delay before handoff to prevent this; it
  only set the period. Relays now report whom they cannot reach, and the count is 21.
- **Status requests stalled the event loop.** Counting the feeds that are short of copies ranked each degraded feed again
  and looked it up in the store. In a profile of `bench fleet --relay-count 30`, that and the scan's store lookups were
  about 40% of the relay's samples. Both now read fields that are cached with the feed. On an otherwise idle 32-core
  machine, with 200 relays and 70,000 tangles, three alternating runs of 50add76 and 6819dfe gave for a relay's death: the
  longest event-loop round trip 21-24 ms before and 5-8 ms after, and 0.50-0.58 CPU-s before and 0.11-0.17 after. The later
  commit also has mimalloc, whose share I did not separate.

## Roster changes

The mark "kept its disk" said nothing about which share the disk had kept. With all three homes down and two of them drained
or removed, the two next relays had the mark and an empty feed, and called it current. Three added relays did the same by
"all homes". Only the last option was built.

| Option | Why not |
| --- | --- |
| Tie the mark to a roster version, and earn it again after each change | Earning needs nearly every relay. In a fleet of 200 with two always down, nobody would have the mark again. |
| Keep every roster, and apply the rule to each version's homes | A relay that was down, wiped or added later lacks versions. |
| Require one old home for "all homes" | In a fleet that doubles while a few relays are down, an eighth of all feeds would stay stale for good. |
| Derive the former homes from the present roster | Built. Rendezvous hashing is monotonic: leave out the newcomers, put back those that left, and select again. |

The first version selected once, with every relay that had left. Seed 526036 showed that two early departures then take the places
of the homes that followed them, so the selection is now repeated without each departed relay in turn.

Only feeds with two missing former homes wait, and removing those relays ends the wait. A test doubles a fleet of 12 while three
relays stay down. The new rule alone would have made the last running home stale as soon as the operator drained its dead
partners, because a roster starts an epoch. So a relay that was current for its whole share stays so across a roster change.

A review found that the flag for this outlived the share that it described. After a departure, the successor still claimed to be
current for everything, so a wiped home earned its mark from it, and after an empty relay was drained the successor trusted itself.
The relay now keeps the placements since it earned the flag, and claims it to others only while no relay has left.

Writing the rule down showed another wrong answer. A wiped relay earned the mark with one relay absent if all others had kept
their disks. But a kept disk that was away lacks what the wiped relay and the absent one saved, and the two then counted as
two kept disks. The others must now be current.

## Rolled-back disks

The dangerous case has three relays: A and B save a post while C is down, A is rolled back, and A and C start without B. If the
rollback is a snapshot of the whole machine, A and C are in exactly the state that they had before the post, so no protocol can
tell. Never trusting a restarted disk would be sound, but then two of three relays could not be current after a power cut.
We built two detectors that cover everything else.

| Detector | Finds | Misses |
| --- | --- | --- |
| The change time of a marker file, stored in the log | Any copy by `cp`, `tar` or `rsync` into an empty directory, with no other relay needed. An inode number would miss a copy over the old files. | Snapshots, and a tool that skips the unchanged marker |
| Other relays remember the progress | Any rollback past a report that a reachable relay has | The case above |

- A commit counter alone fails when the old disk takes posts in isolation and passes the remembered value, so each count names its run.
- The store's count of posts serves as the counter, and the others write a report only when its sender is lost, at shutdown and every
  10 minutes. So the normal case costs no commit, and 40 small messages a second at most.
- A relay's first inventory may go out before a witness has spoken. Holding it back would delay every restart by the slowest
  link, so the receiver accepts the claim only when the sender reports that it has caught up.

## A new network with a relay that never started

Two empty relays and an absent third look the same as two wiped relays whose partner has the only copy.

| Option | Why not |
| --- | --- |
| Trust empty disks for a day after `network init` | Wrong for two wipes on that day, and it trusts clocks |
| Trust feeds whose root is newer than the disk | The root's timestamp is its author's claim, and is 0 for an identity |
| A flag or token file for the first start | It stays in unit files and provisioning scripts, and then every replaced machine claims a kept disk |
| The operator says so once: `network bootstrap` | Built. `network status` names it, and a relay refuses if an absent one has reported posts. |

## Rosters do not expire

A removed relay can keep the newer roster from its devices, and a device that only reads had no reason ever to leave it. Expiry
would end that, but it would also stop a network whose operator is away, and every device with a wrong clock. Instead a device moves
to another relay after 6 to 12 hours. At 2 million connections that adds about 60 reconnects a second to the expected 1,000.

## The search on the released logic

The search and its fixture were copied onto 7edd28b, with run files that hold only an ID. At depth 2, 71 of 3,974 sequences gave a wrong
`is_current`. Nearly all restore an older disk of the same run, as in `rsync_restore_claims_current`. The others drain a relay behind a cut,
or stop a home after a wipe. The 100 random sequences found nothing there, and depth 3 was not run. So this does not show that the search
finds the known cases with additions and cancelled drains, which take more steps.
