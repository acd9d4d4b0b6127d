# Graphs that do not grow with a feed

**Problem.** One post loaded its feed's whole graph: about 8 kB a member and 106 bytes a post. A relay's share of the city
needed 7 GB before the first post, in a cache of 256 MiB, and did not finish its load. A year-old device reconnected in
596 ms. Graphs also exposed uncommitted posts, which 38 call sites had to filter out.

All figures are single runs on a 32-core AMD EPYC VM with a load average of 30 to 130 from other builds. Counts and sizes
are exact; times show only orders of magnitude.

## Two designs

`a4205b5` has both in `tangle-lab/examples/graph_designs.rs`. They read from memory there, so the times are CPU only.

- **Resident summaries.** A feed keeps a hash of each live key with its proofs, its members and its last 256 IDs. That
  authorizes an ordinary post. Anything else loads the whole graph; the prototype does not even decode records for that.
- **Paged tables.** The existing structures become tables of pages. Each figure opens the graph with no page in memory.

| Members, posts | 189, 6,200 | 189, 162,000 | 2,000, 1,000,000 |
| --- | --- | --- | --- |
| Resident: summary / paged | 30 kB / 2 kB | 30 kB / 2 kB | 233 kB / 2 kB |
| Live post | 0.6 µs / 11 µs, 9 pages | 0.7 µs / 14 µs, 9 pages | 1.3 µs / 21 µs, 10 pages |
| Post on an old parent | 9 ms / 19 µs, 13 pages | 83 ms / 32 µs, 15 pages | 1.3 s / 39 µs, 17 pages |
| Duplicate of an old post | 9 ms / 7 µs, 5 pages | 83 ms / 11 µs, 6 pages | 1.3 s / 11 µs, 6 pages |
| New member | 9 ms / 71 µs, 17 pages | 83 ms / 92 µs, 18 pages | 1.3 s / 123 µs, 28 pages |
| Pages on disk | 1.2 MB | 15 MB | 95 MB |

Summaries win the live post, by less than one signature check. But any member could demand a 1.3 s, 189 MB load, honest
churn would do so daily, and the rules would exist twice. We chose pages. They cost about 3.9 kB of disk a membership,
more than the membership's posts do.

## Getting a miss to the caller

| Option | Why not |
| --- | --- |
| `Result` from every graph method | Hundreds of call sites, many inside iterators, would handle an error that a graph in memory never has. |
| A placeholder row and a sticky flag | A forgotten check turns "not in memory" into "absent", and then a revoked key may read. |
| Waiting for the disk | One cold feed would delay all others. |
| **Unwinding to the enclosing read** | Chosen. It cost about 3% of a cold relay's CPU. WebAssembly cannot unwind, so its disk must answer at once. |

An append reads all of its rows before it changes any. A debug assertion fails on a read during a change, and the paging
tests evict every page after every post.

Rare operations at first still waited: admission, authentication, member changes and everything that signs. Rewriting each
as a state machine was not built. They are now closures that the store repeats as a whole (6b1bc29, 7c3e7ff, 9479c0c), and
an insertion is first tried on a fork of the graph. The first fork copied the cached pages, which grew with the
membership and took 94% of the aged relay's fill; 7bcafb2 forks without them.

### A `Result` after all?

With a `Result`, the browser and the daemon would take one path. We measured both sides on the release build of 14d27f38.

| | Method | Result |
| --- | --- | --- |
| The cost of unwinding | `perf record -e cpu-clock` on the relay of `bench aged-relay --day-count 1 --feed-count 400 --person-count 6000 --duration-s 20`, from a cold page cache, three runs | 1.3, 1.2 and 1.1% of the samples are in the unwinder. Graphs, paging and authorization have 6.0, 6.2 and 6.1% |
| The cost of a `Result`, **estimated** | Callgrind on `tangle-lab replay` of `generated-scenarios.jsonl`, at four instructions for each call of a function that can fault | 96,500 calls: 4% more than those functions' own 9.6 million instructions, and 0.03% of the run |
| The size of the change | The binary's call graph, and a search of the source | 386 functions of `tangle-core` can fault, without the inlined ones. 427 call sites in 172 files read a graph |

So a `Result` would cost a cold relay about 0.25% of its CPU time, and save about 1%. The estimate omits lost inlining and
larger return values; no variant was built. Speed is therefore no reason to keep the unwinding.

It stays in 0.2 because of the change's size and its risk. In a filter or a sort key, `?` is not available, and one `.ok()`
there turns a missing page into a missing revocation. The browser would gain one thing: it could rebuild a damaged page
without [restarting its worker](bugs/browser-traps-on-damaged-rows.md). Its disk answers at once, so it has nothing to park.

## Structures

- **Changes are kept by row**, never in a page. Otherwise each post would pin one random page of chain tips.
- **IDs are in a trie whose inner nodes buffer.** A hash table or B-tree rewrites a page for each random ID. Sorted runs
  need merges as large as the feed. A post with a recent parent needs no lookup at all, since a duplicate follows its parents.
- **The display order has no sorted index.** A best-first search over the least and greatest positions of aligned ranges
  finds any page. Those rows only grow at the end, which is cheap enough for relays to keep them.
- **Each entry records the number of heads after it.** A traversal that has met all of them, and all of their other
  ancestors, knows that everything earlier is in the past. That replaced a table over the whole log for labels. The
  count also lets the checkpoint of an old prefix read one page.
- **A full leaf of a control set has no row.** Otherwise authorizing would read an old page for each 512 control posts.

Page reads from cold, at 200 members and 2,000 posts, and at ten times both: the read check 8 and 10, an old checkpoint 1
and 1, the newest page with labels 19 and 20, an old label 9 and 9, composing and inserting 16 and 20.

## The relay's cache at full size

`bench aged-relay` under 1 GB, one run for each cell: 14 days, and after the slash the year. The variants were patches on
78aeb1d. Successive runs share a data set, so the host's own cache may favour the later ones.

| Cached pages, read-around | Saved p99, ms | Slowest save, ms | Reconnect p99, ms | CPU share | RSS, MB |
| --- | --- | --- | --- | --- | --- |
| 80 MiB, 64 KiB | 21 / 24 | 38 / 62 | 41 / 45 | 0.34 / 0.37 | 345 / 345 |
| 40 MiB, 64 KiB | 26 / - | 55 / - | 43 / - | 0.38 / - | 299 / - |
| 40 MiB, 16 KiB | - / 22 | - / 155 | - / 40 | - / 0.32 | - / 301 |
| 32 MiB, 16 KiB (a8749ba) | 21 / 19 | 94 / 148 | 34 / 34 | 0.29 / 0.28 | 298 / 292 |

The smaller read-around lowers the percentiles and raises the maximum. Before it, the kernel's side of the read threads
was 30% of the CPU time, so fewer misses are what the remaining targets need.

## Wrong guesses

`bench aged-relay --day-count 1 --feed-count 1000 --person-count 14000`, from a cold page cache:

| Step | CPU share | Reconnect p99 | Read from disk | RSS |
| --- | --- | --- | --- | --- |
| `e3de4cd`: first version, 30 s | 0.26 | 193 ms | 828 MB in 23 s | 252 MB |
| Authors named by their proofs; no read-ahead; 112 MiB instead of 144; 30 s | 0.27 | 242 ms | 246 MB in 23 s | 168 MB |
| `0b2cb47`: pages before records, 64 KiB read-around, fewer ID checks; 60 s | 0.13 | 38 ms | 675 MB in 55 s | 180 MB |

The changes of a row were not timed separately, and the last run's greater length dilutes its cold start.

- We expected live posts to be the cost. It was *sending*: naming an author by its previous post read its grants and an
  old entry, for each missed post. Entries now carry 8 bytes of their proofs' IDs.
- The kernel read 8 MiB ahead on this disk. Turning that off alone gained no time: each miss then cost two thread switches,
  and each retry read the records again.
- Closing the least recently used graphs doubled the cost of `bench ingest`, from 24 to 53-58 µs a post. Its 10,000 small
  feeds exceed the budget, and each was replayed again and again. Writing them instead of closing them still cost 38 µs.
  Pages and identity logs, which fill any budget, now have limits of their own, and the total is 288 MiB: 27 µs against 25.
  One hot feed still takes 3.2 µs a post on the node's thread, against 1.7 before paging, format 2 and protocol 3.
- A read error in the middle of a release left posts held, and their next copies counted as duplicates. The simulator found
  it, with a cache of no pages.
