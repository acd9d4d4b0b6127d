# Delivering the first page of post format 2

[The design](post-format-2.md) makes a page small. This is how a device gets it. [protocol.md](../docs/specification/protocol.md#pages) has the messages, and
[performance.md](../docs/performance.md#the-first-page-in-post-format-2) the present numbers.

## What changed the time

A newcomer to an encrypted feed with a million posts and 2,000 members, on the busy link:

| A home sends first | Bytes | First page |
| --- | --- | --- |
| All control posts, then the page (members without churn) | 3.0 MB | 4.9 to 5.8 s |
| The page's bundles, and the key posts without their pasts | 0.23 MB | 1.1 to 1.5 s in 14 of 15 runs, and 2.1 s |

## Where it differs from the model

| The model | The implementation | Reason |
| --- | --- | --- |
| A page's announcements are held posts | They come in `PageKeys`, and only the opened epoch is stored | The held pool is bounded, and asks for the missing ancestors, which are the whole control history |
| A private announcement is sparse | It is dense over what the device holds. Its body type is 36 | Such a device holds little, and no second rule for citing is needed |
| A device signs no grant or revocation before it has all control posts | It may | A partial download of format 1 allows the same, and a revocation must not wait |
| Peers reconcile ranges of orders | An interrupted download resumes from a position in the home's log, and an ordinary channel then compares the logs | No index by order is needed, and a false position loses nothing. Another home with another order costs a pass over all IDs |
| The backlog comes newest first | It comes in log order, and requests and live posts overtake it | Sequential reads, and a position is two prefixes |
| Bundles are ordered across feeds | Each home orders one feed, and the device orders the feeds | The feeds have different homes |

Direct sync has no pages. A newcomer sees the feed's name with the control posts if its bundle has over 32 links.

## Ordering the feeds

- **Weights do not give the open feed priority on a slow link.** Each stream has a window of at least 8 KiB, and 29 of those are four times the
  busy link's product of rate and delay. So the other feeds' windows are withheld, and one in turn gets a window every 100 ms.
- **The first window suits a page, and not a backlog.** After their pages, 30 feeds had up to 512 KiB of credit each, which is 25 s of the busy link ahead of any
  request. `BacklogRequest` therefore lowers the limit, and the network window starts at 64 KiB.
- **Homes interleave the pages,** so the open feed's, which is the largest, ended last. After a start or a long absence the others wait for its first answer.
  A fixed lead of 100 ms did nothing, since both flights waited for the TCP handshake.
  Waiting took the open feed from 1.1 to 1.2 s down to 0.3 to 0.6 s.
- **After an absence the limit was the device's thread, not the link.** All 30 pages took 5.7 to 8.7 s, and 60% of that thread went to looking up the heads of
  read markers for the list of feeds. Until a feed has synced, the lookup is skipped if all unread messages sort after the heads. The pages then took 1.3 to 2.5 s.
- A threshold of 1,024 missed entries for sending a page was too high: 30 feeds just below it are 9 MB. It is 128.

## What remains

1. **A new device misses its 5 s on bytes alone:** 3.4 MB take 5.4 s. The model expects detached identity bodies to save about 30%. Feeds that share members could also
   share their logs, which the benchmark's feeds do not.
2. **Listing synced feeds resolves every head of their read markers,** each time. A cache by log length would end that.
3. **Receipts for spans.** See below.
4. **Eviction.** See below.

## Design: a receipt for a span

Not built. A receipt names each post, in a window of up to 8,192. That meets the 10 s of `unfinished_upload_slows_saving`: five runs in format 2 took 5.4 to 9.0 s
on a busy machine, and two in format 1 took 5.5 and 7.8 s.

- A fourth `Coverage`, `Chain`, with its own domain string: the relay has the named post and every post on its `previous` chain, each with its body and its epoch.
- A home signs it if the post ends a complete run of its key, and no entry of that run is among the missing bodies. Otherwise it signs `NamedPosts`, as now.
- The outbox applies it by following `previous` from the named post, so a fork after a restored backup is not covered. It then asks as in format 1.
- A device announces it by a feature bit, which its gateway passes on, since released devices drop a receipt that they cannot verify.
- A kept receipt admits a revoked key's posts only by name, so a device must keep the chain's headers with it, or ask for names before it forgets them.

## Design: evicting headers

Not built. A budget frees only texts and files, and a message's header takes about 390 bytes on disk. The obstacle is that everything is addressed by log
index and proved by a digest of the whole log: checkpoints, the outbox, read markers, the search index and event cursors.

**State.** A feed gets a **floor**, an order below which the device may lack messages. It is stored with the LtHash16 state and the count of the evicted set.

**Eviction rewrites the feed's log,** as a repair does, and publishes the new log with the floor in one commit. The existing renumbering after a repair moves
the indexes. It runs when the feed is current and over its share, and halves the window, so each kept entry is rewritten about twice. It keeps:

- all control and identity posts, held posts, and the bundles of messages at or above the floor;
- every own post, and so each unsaved one. It takes only entries that two relays have confirmed, as `node/audit.rs` does for texts;
- the runs of each key, so that a later revocation still names the spans that the device had seen;
- a tombstone of 32 bytes for each evicted change of a message, so that a lagging relay cannot revive a deleted text.

**Digests keep their meaning.** LtHash is additive, so the feed's digest is that of the kept set plus the stored state, and equals the relays'. A checkpoint
matches as it does now, in the common case of a reconnect. An evicted post must never be added twice:

- A post below the floor that arrives after a matched checkpoint is new. It gets its event, and is added to the log like any other.
- A requested page below the floor goes to a cache outside the log, and is verified against the kept control posts. It causes no event and changes no digest.
  `PageRequest` on an open channel takes one round trip, and a tombstone's missing change a second.
- If the checkpoint does not match, the peers reconcile the control posts and the messages from the floor on. For the rest, the device compares the stored state with
  the home's sum below the floor. That needs sums by ranges of orders at the home, which the content index lacks.
- If those sums differ, the device cannot tell which post is new, since it has no IDs. A floor therefore keeps one 32-byte digest for each day of orders, and 16-bit
  fingerprints of a day's IDs for the last 90 days. A differing day is fetched whole. A post gets an event only if its fingerprint is absent, and in an older day
  none, so an event may be missed and never repeats. The day's new digest replaces the old one only if the home's set has all that the runs name.

**Currentness** then says that the device has every post from the floor on, and has had the rest. Direct sync exchanges only the intersection of two windows.

**The budget.** The model puts the control posts, logs and announcements of 30 feeds at up to 121 MB on the wire after five years. So 200 MB need
detached identity bodies too, and leave room for about 100,000 messages.

**Simulator.** An action that sets a small budget, with these checks: digests equal the relays', no `post` event repeats, own posts stay, and a fetched page equals the oracle's, also
from a lagging home and after a power loss during the rewrite.
