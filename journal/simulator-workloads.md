# Simulator workloads

## Problem

Release 0.1.1 (8faa72f) passed 304,000 seeds, and still lost posts after a read error, readmitted removed members through
old invites, brought deleted text back, and followed one relay's wrong clock. The simulator had no such actions, or no
check that could notice them. Its one exception to convergence had also grown wide enough to hide a real bug.

## Design

- **A seed draws a few workloads**, each a table of actions, faults and checks. One list of all actions would have given
  each new action about one turn in a seed of 50, and most of these faults need three or four in order. We did not build that list.
- **The reference model keeps a bit for each ancestor.** A set of IDs for each post would take 150 MB at 3,000 posts. A
  seed with such a history now costs 1.4 CPU-seconds.
- **Some faults also occur alone**, after convergence. A round heals everything before it checks liveness, so it could
  never show that one stalled disk stops saving.
- **The checker's own reads are exempt from injected read errors.** Otherwise they would use up the faults.

## What finds what on 0.1.1

Commit b274411, on the branch `simulator-on-0.1.1`, has the workloads on the released product code, with only `EIO` added to
the memory disk. The command is `tangle-lab simulate --seed 0 --count 200 --workloads NAMES`. Without workloads, all 200 pass.

| Workloads | Failed | First seed | Fault |
| --- | ---: | ---: | --- |
| `read-errors` | 111 | 9 | A device deletes shown posts after `EIO` |
| | | 0 | A relay does |
| | | 21 | `unsaved_count` is too low after a start with failing reads |
| `device-damage,events` | 145 | 1 | One byte: "the store has no identity" |
| | | 29 | The descendants of a damaged post are lost |
| | | 5 | Events repeat after damage |
| `unfollowing` | 3 | 12 | A saved post of an unfollowed feed is not uploaded again |
| `identity-flood` | 22 of 25 | 0 | `Hello` exceeds a frame |
| `quotas` | 16 | 4 | A refused post holds up a removal |
| `names` | 25 | 0 | A name that causality or a revocation rules out is shown |
| `changes` | 33 | 39, 3, 42 | A revocation undoes a deletion, a hiding, an edit |
| `invites` | 43 | 0 | An invite that predates a removal admits the person again |
| | | 4 | A request stays pending while an admin's device runs |
| `clock-steps` | 81 | 9 | One wrong clock elsewhere changes a device's timestamps |
| `two-homes,slow-relays` | 33 | 0 | `is_current` lacks a post that two homes had |
| `stalled-disks` | 138 | 0 | With one stalled relay, posts are unsaved after 5 s |
| `absent-relays` | 9 of 25 | 0 | Feeds are never current after two disks were replaced |

Seed 589 without workloads shows a call that signs a feed's root and then fails. `narrow-links` finds nothing on 0.1.1,
although real devices looped at 50 kbit/s: virtual heartbeats are computed, so they do not queue behind data.

The eight new scenarios of `chaos` (seed 1, the checker of 4c27ca5 with the released `tangle` binary) all fail:

| Scenario | Check |
| --- | --- |
| `read-errors` | `shown_posts_stay`: 1,210 unsaved posts are gone |
| `damage` | `convergence`: 100 accepted posts are missing |
| `unfollow` | `saved_posts_survive` |
| `app-flood` | `own_posts_get_saved`, `convergence` |
| `quota` | `removals_pass_quotas` |
| `raced-deletion` | `deleted_text` |
| `shared-invites` | `joins_are_answered` |
| `slow-relay` | `current_is_complete` |

## The exception to convergence

Relays may refuse a key that can no longer write once its grace period has ended. After any jump of a relay's clock, the
check excused every unsaved post of a revoked key or an unfollowed feed. Since b50e1a8 it also excused all extra posts of a
public feed's non-member that had one post of a revoked author. That hid the bug of seed 616730: a second removal reused the
ended period of the first.

`grace_periods.rs` now records which periods can have begun: a connected device had a post that a revocation cancels and
has not seen. Only those end when weeks pass, and only their posts and the descendants are excused. One wrong clock ends
none. With the fix for 616730 taken out again, 7 of the first 500 seeds of `removed-writers` fail, the first being 3.
With the fix, 5 of seeds 1,000 to 8,999 still fail on 0.1.1, the first being 2740.
