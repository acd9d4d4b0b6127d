# Search

## The problem

Finding a plumber's number 4,000 posts back took 98 scripted jumps and 16.6 s. Relays cannot read texts, so only the device can search. The targets were
100 ms for the first page over a million posts, Chinese words, and that an erased text leaves the index within a minute.

## Options

Only the scan and the chosen index were built. The other figures are estimates.

| Option | Result |
| --- | --- |
| Scan and decrypt | 18 s for a million posts on a busy machine. It stays as the path for whatever no segment covers |
| An index in memory | Erasure is free, but each start needs that scan, and a phone about 200 MB |
| A Bloom filter for each 16 posts | A Chinese word has one rare bigram. At 6 bits a token about a tenth of the posts would be false candidates, and 12 bits cost as much as real postings |
| tantivy or SQLite's FTS | They bring their own files and threads, which the node, the simulator and the browser's file pool do not allow. Their deleted terms also stay on disk until a merge |
| A dictionary that segments Chinese | Megabytes in the browser's download, and it misses names and parts of words |
| **N-gram postings in the store's rows** | 13 to 43 ms; 216 bytes and 48 µs for each post |

Grams are sorted by their characters and not hashed, so a term shorter than a gram is a range, and single characters need no postings of their own.
Each 32 entries have their newest timestamp. A search opens the work with the newest bound first, so a common word reads few posts.

## Erasure

The rows are an LSM tree that also holds the graph's pages. Forcing a deleted row off the disk would rewrite hundreds of megabytes for each deletion.
So each segment is encrypted, and its key is in the small file of unsynced values, which can be rewritten at once. The keys and the log position up to which
they reflect the changes are one value, so a power loss reverts both, and the next start erases again.

An edit or a deletion erases its whole segment. Keeping a list of stale posts for each segment would save rebuilds, but the erasing case needs the rebuild
anyway, and most changes concern the newest 128 posts, which no segment has.

## When to index

Indexing every device costs CPU and doubles the texts' space for people who never search. Indexing at the first search makes that search take 18 s. The
device indexes once a scan would miss the target, at 10,000 posts, and pauses during a bulk transfer.

A first plan had only segments of 4,096. With 30 feeds, the unindexed tails would have been 60,000 posts for every search. Segments now start at 128, and
a run of small ones is built again as one.

## Open

- A device that only runs commands without a daemon never builds the index.
- A post with a future timestamp heads the results that it matches.
