# Reconciling sets whose checkpoints differ

**Problem.** Two peers share a million posts in different arrival orders. They must find their difference in two round
trips, with at most half of negentropy's bytes, and without a pass over the history.

**Decision.** Sketch the vector of per-key chain lengths, check the result with a digest of the intersection, and fall
back to post IDs if a key has forked further back than the opener's 64 newest posts. [docs/specification/reconciliation.md](../docs/specification/reconciliation.md) specifies it.

## Methods built

All ran on the `never_met` logs of `tangle-lab bench frontier`: 2,000 branches and 8,000 keys. The two rateless IBLTs are in
commit 16b302e, and 5943899 removes them. They ran without the engine and count only the symbols up to the first that
completes decoding, at 13 bytes each, so their bytes are lower bounds. The bytes of chain lengths are real frames, from
the same commit.

| Difference | negentropy 0.5 | Rateless IBLT of post IDs | Rateless IBLT of heads | Chain lengths |
| --- | --- | --- | --- | --- |
| 1 | 2,285 | 13 | 26 | 544 |
| 100 at the opener, recent, many branches | 1,806 | 2,028 | 3,731 | 544 |
| 100 at both, recent, few branches | 5,227 | 1,690 | 156, and 5,446 shared posts | 892 |
| 100 at both, recent, many branches | 5,227 | 2,067 | 3,601, and 1,320 shared posts | 2,133 |
| 100 at both, scattered, many branches | 165,821 | 1,820 | 3,289, and 1,324 shared posts | 2,128 |
| 1,000 at both, recent, many branches | 34,509 | 17,654 | 29,055, and 101,800 shared posts | 14,051 |
| 40,000 at the opener, recent, many branches | 2,681 | 706,641 | 70,863 | 616 |
| 40,000 at both, recent, many branches | 1,322,047 | 704,756 | 71,123, and 2,000,000 shared posts | 73,650 |
| 40,000 at both, scattered, few branches | 31,975,653 | 703,170 | 260, and 10 shared posts | 974 |
| CPU a side for a difference of 100 | not measured | 237–324 ms | not measured | 1.0–2.3 ms |

- **Post IDs** lose on time, and on bytes against a recent difference. Cached symbols would remove the pass, but a cache cannot
  use the connection's salt and must be rebuilt or stored for each tangle. A time window covers only recent differences.
  Neither was built, because neither changes the bytes.
- **Heads** determine a set but not a difference. When both ends extend one branch, neither knows the other's head, so each
  sends the whole branch. That is the ordinary case of two people replying to the same post. Finding each fork point
  would take more round trips.
- **Chain lengths** have the same blind spot, but only when one key forks, which is rare. That case took 3 round trips, 3,218 bytes and
  94 ms for a difference of 100.

## Details that mattered

- **negentropy is cheap when its client is ahead:** about 2 kB for any recent difference, because the server only lists its
  own IDs. No sketch of the difference can halve that. So the first offer has a table of only 24 cells, which the end with more
  posts tries against its oldest posts by arrival and by timestamp.
- **One entry for each key.** A set of (key, tip) items has two entries for each differing key, which by arithmetic
  exceeds half of negentropy's bytes at a difference of 100. Weighted cells need one. Weight, tag and checksum share one
  integer of about 7 bytes.
- **A fixed table, not a rateless one.** Two round trips leave room for one sized message, so being rateless saves nothing,
  and each entry would update about `2 ln m` symbols instead of 4. The price is a 256-byte estimator and 1.75 cells for each entry.
- **Table size.** In 10,000 trials each, tables of `1.75 d + 12` cells failed 152 times at `d` = 14, 85 at 30, 26 at 100, and
  16 to 18 from 300 to 5,000. Sized tables therefore have at least 96 cells.
- **The acceptor does not wait for the check.** When both ends have posts of their own, only the opener can verify the
  result. Waiting would add a round trip to every such sync, to save duplicates after a rare fork.
- **The fallback is a lever for a liar.** One false digest cost a pass over the history, and channels can be reopened
  without limit. A node-wide budget now bounds that. An attacker who drains it delays only forks in tangles above 10,000 posts.

## Forks without a restart

A forked key cost 3 round trips, 0.62 of negentropy's bytes and a pass over all IDs. To finish in two, the acceptor must
learn the fork points from the opener's second message, when neither end knows yet that there is a fork.

| Option | Outcome |
| --- | --- |
| A hash of the tip in each chain's weight | Not built. It shows which chains forked, but not where. By arithmetic it adds 2 bytes to each 7-byte cell, which takes the worst case from 0.46 to 0.57 |
| A cached table of post IDs for each graph | Not built. It cannot use the salt, costs at every ingest and load, and takes about 2.5 kB for a difference of 100 |
| The opener sends its decoded weights as an offer, so that only the acceptor concludes | Not built. A large surplus at the opener would cost 5 bytes a chain, twice, where it now costs nothing |
| **The opener names its 64 newest posts, from up to 16 keys** | 874 bytes (0.17) and 2 round trips. With 8,000 branches, 5 ms instead of 154. Every other reconciliation in which the opener lacks posts pays 130 to 220 bytes |

The limits suit a restored device that posts and then connects, and they also cover the benchmark's fork, which has 50
posts from 16 keys. A deeper fork, or a restored device that is the acceptor, still restarts. Tentative posts are now
discarded after a restart, because their references may name posts that the opener lacks.

## The time for each key and head

Timers around each step, for a difference of 100 with 8,000 heads and 24,000 chains, on a loaded machine. Most of it is
cache misses, not arithmetic. The changes were measured only together.

| Step | Median before | Change |
| --- | --- | --- |
| A digest, two or three times a side | 0.86 ms, after a first change to sort integers (1.2 to 1.7 before) | The sorted heads are kept until the log grows |
| The newest posts, up to twice | 0.98 ms | Each chain carries its tip's timestamp, and a selection replaces the heap of all tips |
| Matching tags to chains, three times | 0.3 to 0.5 ms | A 1 KiB Bloom filter goes before the hash table |
| Filling a table | 0.41 ms | None |
| Hashing the chains | 0.27 ms | None. Keeping them between messages would cost a relay 400 kB for each open channel |
| Reading 100 scattered posts | 1.0 to 2.2 ms | One read for the chunk instead of one for each range; each post still costs its 32 KiB record |

On an idle machine, the median of the 29 cases now takes 4.3 ms a side, and the slowest 9.5 ms (7.6 to 13.1). The time
still follows the keys and heads, not the difference.

## Acknowledgements are summary bytes

The finer flow control ([live-posts.md](live-posts.md)) took one 40,000-post case from 616 to 4,160 bytes, or 1.55 of
negentropy's. The benchmark's clock stood still, so the window stayed at its floor. With a 40 ms clock, and no separate
`Ack` for each commit within a stream, it is 782 bytes.

## Not visiting every key

With a paged graph, a sketch reads a page for about every 50 keys that ever posted, even if two posts only changed places.

| Option | Verdict |
| --- | --- |
| Maintain a sketch as posts arrive | Not built. It cannot be salted, and rewrites about 400 bytes with each commit of a tangle |
| Name the last 48 entries, and give the digest of those before them | Chosen. It has no stored state, and reads at most 512 entries beyond the difference |

If both ends are more than 48 posts ahead, the tails fail and cost a third round trip. A wide frontier skips them, since its
digests visit as many heads as there are keys.
