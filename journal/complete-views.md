# Completeness for each tangle

## The problem

Rule 3 lets a store become complete by copying stores back to an interval in which one of them was complete. 5e1c89f8 knew only one such
interval, that of the last checkpoint. A checkpoint waits until every included store has fetched every listing, so one paced copy anywhere
blocks it, and each new membership starts the wait again.

In virtual time, 12 saturated relays lost the three homes of a small feed in turn, the last one ten minutes after the others. Two substitutes
had every post, and a follower was not current after 120 s. With one unrelated feed of 1 MiB empty, it was. Ceph avoids this with a marker for
each placement group.

## The rule

A store's complete view `v` says that it has every post that counts in an interval before that of `v`. The intervals that end by `v` then need no
source. That is three conditions in `Intervals::is_complete`. A gap that ends by `v` is closed for the tangle too.

A checkpoint can split an interval between a gap and the later memberships, so a part can end by `v` although its interval contains `v`. That is
safe: the last part has the same stores, ends later, and still needs them.

## How the view travels

| Option | Verdict |
| --- | --- |
| In each offer of a listing | Not built. Homes get no offer of a tangle that has not grown, and a source may become complete after its listing. An offer also ends when a new channel is synced, which proves nothing if the source has dropped its copy in between |
| Each store pushes its view after each change | Not built. Every exclusion would send a message for each shared tangle, although the two remaining homes derive the view from their listings |
| From the stamps of ordinary votes, which 5e1c89f8 sends too | Not built. A stamp covers only the present interval, and may rest on a listing from a view that its store has yet to learn. That is harmless in one read, but not in a stored record |
| A store that stays incomplete asks for a vote that names the view | Chosen. A vote names a digest or an offset in an open channel, so the proof of the copy is exact, and its code existed |

A store checks a tangle only after an event: a new acting set, a first commit, the end of a listing or of an offer, or a vote. A first draft
polled, which would have cost three votes every few seconds for each tangle of a lasting gap.

Views of tangles whose acting stores are all homes stay in memory. Storing them would write a value for every tangle at each exclusion in a network of three.

## The model

The model got stores that record, pass on and forget complete views, walks without checkpoints, and a test of liveness: after each of 30 single
changes, every acting store must be complete, although all forget their listings in between. It fails if no view is recorded.

The first walks were too weak. With stale reads as the only check, two planted bugs were first found by walks 17,235 and 15,562. We added
more saves and changes, and the invariant itself: a store has each post that counted before the interval of its complete view. Walks 0, 4, 7
and 18 then found the four planted bugs. The rule passed 20,000 walks of 300 steps with checkpoints and 10,000 without, and 20,000 tests of liveness.

## What remains

- A tangle without posts has no record. A feed that is created while its homes fail in turn, without a checkpoint in between, still waits for one of them.
- A recovery of the log discards all complete views, as it does the listings.
- A checkpoint is still needed to drop old views, and before a former substitute hands off its copy.
