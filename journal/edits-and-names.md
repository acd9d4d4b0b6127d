# Edits, deletions and names

## Problem

An edit, a deletion or a hiding is a new post that names an older one. To render one page, a device must know every
change to its posts, wherever those are in a feed of a million, and every peer must reach the same result in any
arrival order. The graph is restored without bodies, and has to stay that way to open quickly.

## Options

Measured with `tangle-lab bench timeline`: 1,000,000 posts of 200 bytes and 10,000 edits, after a restart with a warm
page cache. Three runs on a shared 32-core machine under a load of 35 to 75, so the figures are indicative.

| Option | First page | Outcome |
| --- | --- | --- |
| Changes are `content` posts, found by reading all bodies | 1.8 to 2.2 s for the reading alone | Too slow. `post_count` and paging would also need bodies. |
| Changes are `content` posts, with a stored index | not built | A second structure to keep consistent with a log that repair can truncate, and a write on the ingest path. |
| Changes are `merge` posts with a body | 44 ms; 11 ms with no edits (one run) | Chosen. |

The graph already knows each entry's kind, and `merge` posts are otherwise rare, so the first read of a feed scans the
kinds and reads only those bodies: about 3 µs an edit. Later reads scan only the new entries. A random page of 100
posts then takes 0.5 to 0.9 ms at the median and 1 to 5 ms at p99; the slowest of 500 took 23 to 38 ms.

The first page misses the 10 ms that later pages meet. At 100,000 edits it would cost about a third of a second, once
per start; a stored index becomes worthwhile there.

The choice had a side effect that turned out right: a reader may post `merge`, so a demoted writer can still delete
their own posts. It also means that the validity rules do not check an edit's right, so the view does, from the role
that the post's own `role_proof` grants. That is static, hence equal on all peers.

## Late changes

The first design applied every valid change and flagged the late ones. But a deletion is final, and a thief can sign on
old parents for ever, so one stolen laptop could erase all that its owner had written. Now a change that would carry
the label `concurrent_with_revocation` has no effect. The label is a function of the valid posts, so peers still agree.

The cost: an honest deletion, made offline on a device that is then revoked, is undone, and its text shows again until
it is deleted from another device. A removed member cannot delete again, so their deletions count while their key is live.

That cost was a fault: receiving a revocation made deleted text reappear for everyone. The third design never voids a
change. Deletion became reversible, a change that has a revocation in its past overrides the revoked signer's changes,
and `tangle undo` signs such changes. The outcome then depends only on the changes and their own pasts.

It needs ancestry between arbitrary posts, which authorization never did. An honest change therefore names its target
and the latest earlier changes as direct parents, so the comparison ends at the first step. Overriding is evaluated once
for each pair of proofs, not for each pair of changes. The view agreed with the executable model on 301 generated
scenarios with changes, delivered in shuffled order with restarts.

Changes of version 0.1 had to stay as their readers last saw them. Marking only new revocations was not enough: the old
rule asks whether the author can still write, so a new grant would have revived a voided edit. New grants carry the
one-byte marker too.

The index of changes and names moved from memory into the store's rows. Building it at each start visited every control
post, which grows with a feed's membership.

## Names

A name in a feed post would leave readers and silent members nameless. It is in the identity log instead, which every
grant links. A new name reaches a feed only through a link, so renaming posts an empty `merge` in each feed.

Comparing names as strings would let `Wu Lіn`, with a Cyrillic letter, pass as unique. Names are compared by their
Unicode confusable skeleton. A fixed four-character suffix could be mined with about a million keys, so the suffix grows
until it is unique.

## Lists of feeds

Listing feeds, and finding one by name, first loaded every followed graph, so posting to a small feed by name paid for
the largest one. Each feed's figures are now stored with the length of the log that they describe, and discarded after
damage. Checking the digest instead failed: the store has it without the graph only after an index snapshot. Only those
two calls write the record, since writing it on every commit would put it on the ingest path.

Since graphs are paged, only the name is stored. Listing feeds opens each followed graph again.

## The page

Applying events to the page would repeat the rendering rules in JavaScript, and would miss labels and receipts, which
change without an event. The page instead gets a tick at most five times a second and reads its window of 120 posts again.

## What the checks found

Schemathesis found three optional request bodies documented as required, and `u32` fields documented as `int32`. Its
first clean run proved little: it had fed the device's own key to the revocation route, and every later write got a
403. The test now asserts that generated posts were accepted.
