# Planted bugs

A check that never fails proves nothing, so each promise is broken on purpose. The bugs are patches in
`tests/planted-bugs/`. Cargo features would keep them compiling, but would put the faulty lines in the product's source,
one flag away from a release. CI runs `git apply --check` instead.

## Results

Without a bug, all four checks pass. `simulate` ran up to 300 seeds; the seed shown is the lowest that failed, and
changes with the protocol. `chaos` ran once for each bug, with 5 relays, 16 devices and two rounds of 10 s. `tests` is
the tests of core, store, sync, relay and device, without the simulator's sample and the process tests.

| Bug | `simulate`: seed and check | `replay` | Failed `tests` | `chaos` |
| --- | --- | --- | --- | --- |
| A receipt before fsync | 2: saved, but one relay has stored it | missed | missed | missed |
| Saved after one receipt | 0: the same | missed | 3 | missed |
| Two receipts from one relay | 0: the same | missed | 3 | missed |
| A receipt without ancestors | 24: the same | missed | missed | missed |
| Judging by current membership | 2: an own post is not saved 10 s after healing | caught | 7 | `convergence`, `current_is_complete`, `saved_posts_survive` |
| Dropping held posts | 1: a held post has no verdict | caught | 18 | missed |
| Order by arrival | 1: the display order differs from the rules' | caught | 2 | `order_is_stable`, `reference_order`, `timelines_agree` |
| A wiped relay that calls itself current | 45: current, but lacks posts that all homes had | missed | 3 | missed |
| A copy dropped before handoff | 5: dropped when only two others had stored it | missed | missed | missed |

Seven more ran against the simulator alone.

| Bug | Seed and check |
| --- | --- |
| A commit without fsync | 1: a stored record is damaged, without injected damage |
| Dropping held posts when a graph is loaded | 1: a held post has no verdict |
| No repair from inventories | 11: a home lacks posts 10 s after healing |
| Skipping signature verification | 1: a stored copy differs from the signed post |
| Ignoring a key's revocation | 0: a post that the rules reject is stored |
| A members-only feed served to anyone | 13: a person without a role received a post |
| Trusting a key proof without the identity's revocations | 2: a key that was revoked before the round got posts of a feed |

## Chaos with scenarios

The column `chaos` above is the run with random faults alone. It caught two of nine, because a post with too few copies
looks saved until exactly those copies are lost, before replication or its device adds the others. Scripted scenarios now
run beside it and arrange just that. The same short run, once for each bug, at b78e7ff plus the scenarios:

| Bug | Where | Violated checks |
| --- | --- | --- |
| A receipt before fsync | `too-few-relays` | `saved_needs_disks` |
| Saved after one receipt | `too-few-relays` | `saved_needs_disks` |
| Two receipts from one relay | `too-few-relays` | `saved_needs_disks` |
| A receipt without ancestors | missed | |
| Judging by current membership | rounds, `removal`, `drain-window`, `recovery` | `convergence`, `own_posts_get_saved`, `drain_window` |
| Dropping held posts | rounds, `archives` | `held_posts_are_kept` |
| Order by arrival | rounds, `removal` | `timelines_agree`, `order_is_stable`, `reference_order`, `labels` |
| A wiped relay that calls itself current | `two-losses` | `current_is_complete` |
| A copy dropped before handoff | `handoff` | `saved_posts_survive` |
| A commit without fsync | `too-few-relays`, `handoff`, `batches` | `saved_posts_survive`, `saved_needs_disks` |
| Dropping held posts when a graph is loaded | `archives` | `held_posts_are_kept` |
| No repair from inventories | rounds and four scenarios | none: they time out waiting for three copies |
| Skipping signature verification | rounds, `archives` | `shown_posts_are_valid`, `exactly_once` |
| Ignoring a key's revocation | `removal`, `recovery` | `shown_posts_are_valid`, `exactly_once`, `labels`, `recovery_is_final` |
| A members-only feed served to anyone | rounds, `removal` | `read_access`, `removed_members_stop_reading` |

`tests/power-loss` also catches the commit without fsync: its read-backs had no post at all.

## What it shows

- The simulator catches all 15, within the 100 seeds that `cargo test` runs. It reads every disk after every step, so it
  sees a false claim at once.
- A short chaos run catches eight of the nine, and the six others that it ran with. The random rounds alone catch none of the bugs about
  copies, so their passing is weak evidence for durability; the scenarios are the evidence.
- An unmodified device uploads ancestors first, so its relays hold none of its posts, and no call of the HTTP API reveals a
  receipt without ancestors. That bug needs the simulator or a modified client, so the simulator's sample must stay in CI.

## With the simulator's workloads

At bd1196f, `simulate` caught all 15 bugs, each by seed 55 and with a message that fits it. The control failed at seed 342,
on a real fault of invites, so only the seeds below that count as evidence.

## Release 0.2

At de0fc085, `CHECKS=simulate SEED_COUNT=200` caught all 20 bugs, and the control passed those 200 seeds.

| Lowest failing seed | Bugs |
| ---: | --- |
| 0 | A copy dropped before handoff, two receipts from one relay, order by arrival, an envelope for a revoked key, no rotation, a plaintext fallback |
| 2 | Saved after one receipt, a commit without fsync, dropping held posts on a load, a members-only feed served to anyone |
| 3 | No repair from inventories, dropping held posts, skipping signature verification |
| 5 to 9 | A receipt before fsync, judging by current membership, an invite's use without a reservation, ignoring a key's revocation |
| 17 | A receipt without ancestors |
| 38 | A wiped relay that calls itself current |
| 194 | Trusting a key proof alone |

The last is beyond the 100 seeds of `cargo test`, so it also ran against the relay's `authentication` tests. Two of those fail.
The other three checks did not run. `tests/power-loss` passed at 14d27f38: 6 cuts, 2,253 saved posts and no violation.
