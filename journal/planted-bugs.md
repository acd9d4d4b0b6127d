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

Six more ran against the simulator alone.

| Bug | Seed and check |
| --- | --- |
| A commit without fsync | 1: a stored record is damaged, without injected damage |
| Dropping held posts when a graph is loaded | 1: a held post has no verdict |
| No repair from inventories | 11: a home lacks posts 10 s after healing |
| Skipping signature verification | 1: a stored copy differs from the signed post |
| Ignoring a key's revocation | 0: a post that the rules reject is stored |
| A members-only feed served to anyone | 13: a person without a role received a post |

## What it shows

- The simulator catches all 15, within the 100 seeds that `cargo test` runs. It reads every disk after every step, so it
  sees a false claim at once.
- A short chaos run catches two of nine. It sees only what clients see, and a post with too few copies looks saved until
  exactly those copies are lost, before replication adds the others. A passing chaos run is therefore weak evidence for
  durability. The same goes for held posts: the run with that bug counted none.
- Three bugs are caught by the simulator alone, so its sample must stay in CI.
