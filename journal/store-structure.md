# The store's components, and the size of the large types

**Problem.** `Store`, `DeviceNode` and `Replication` have so many methods that a newcomer cannot tell which state one of
them may change. Six of the store's fields held the content's state, and any of its files could reach them.

## Counts

A method is a `fn` in an `impl` of the type. An import is a `use` item, followed through re-exports to the file that
defines it. An earlier count, whose method is not recorded, found one cycle of 36 files at 90e0eba8.

| | 90e0eba8 | 3f7f1bf4, before | After |
| --- | --- | --- | --- |
| `Store`: methods (public), files, fields | 421 (177), 48, 34 | 482 (202), 58, 36 | 443 (204), 60, 31 |
| Of those methods, in `store/content/` | 184 | 212 | 187 |
| `DeviceNode` | 268 (140), 52, 22 | 435 (216), 82, 34 | 438 (216), 82, 34 |
| `Replication` | 140 (45), 18, 20 | 132 (47), 18, 19 | 132 (47), 18, 19 |
| The device's files; those in import cycles; the largest cycle | 189; 41; 10 | 271; 58; 11 | 278; 59; 11 |
| Cycles between the device's components | 2 | 3 | 2 |
| Rust files of over 400 lines | 19 | 29 | 17 |
| Pairs of places in `tests/cases` with six lines in common | | 228 | 121 |

The features of 0.2 added more methods than this work removed, so `Store` and `DeviceNode` are still larger than at 90e0eba8.
The remaining cycles between components are the context with its keyring, and the feed list's intents with the invites'
`Request`. The others lie within one directory. What the cases still repeat is mostly the setup of a scenario, which
stays in each script so that it can be read alone.

## Options for the content

| Option | Result |
| --- | --- |
| A content layer above a core store | Not built. The calls go both ways: applying a deletion opens a graph, an opening appends the posts that it releases, and an append queues their parts. About 90 public methods would also need a wrapper each |
| A `Content<'a>` that borrows the whole store | Not built. It would lower the count by 200, and hide nothing |
| One field for the state, and components that borrow only what they use | Chosen |

`Content` has the state, and only its pending blobs and early erasures are visible outside `store/content/`. `Periods`,
`LateRuns` and `LostPostRecords` borrow the key-value state as `Values`, and `Reclamation` borrows the index. `CommitQueue`
makes its own transitions. None of these can read a graph or park a call. Most methods that stay on `Store` can, and
parking needs the loads, the steps, the graph cache and the jobs.

**The check.** 110 simulator runs gave the same counters before and after, including their 4.5 million steps: seeds 0-29
with each post format, and 50 seeds with only the workloads of erasure, eviction, damage and maintenance.

## What is left

`DeviceNode` grew most, and `view/` has 130 of its methods, which reach the store through the node.
A reader that borrows only the context and the view's caches is the next step.
