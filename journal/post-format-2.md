# Post format 2: a first page without the whole history

This is a design with [an executable model](../models/format2/README.md), which states the rules. Nothing is implemented. A second model, which did not
design it, has [reviewed it](#review) and found it **not ready to be built**. The sections before the review describe the design as it was reviewed.

## The problem

In format 1 every earlier post is an ancestor, and promise 3 needs all ancestors. A new member of an encrypted feed with a million posts and 2,000
members needs 122 MB before the first page, and was measured at 467 s on the busy link. An ID covers the body hash, so no encoding gets below 32 bytes a post.
The target is 2 s, also at ten times the posts, with all five promises and with nobody trusted for a verdict.

Four designs had failed before this model:

| Design | MB | Counterexample |
| --- | --- | --- |
| Elided signatures | 59 | A writer withholds one signature. A reply is valid here and held on other peers |
| Verdicts from control heads alone | 8.8 | Old control heads and a new ordinary parent: valid, with the revocation in its past |
| Snapshots | 0.3 | Trusts the signer. Two late posts that differ only in a pruned parent have opposite verdicts |
| A new tangle for each generation | 4.7 or more | A removal that is concurrent with the new root is lost |

The starting design had fewer ancestors instead: control posts cite only control posts, content is divided into numbered segments, other hashes are
references, and the order is signed. Its **rule 4** verifies only those signatures and identity logs that can affect a verdict.

## Bytes before the first page

`measure_first_page.py` generates 2,000 members with four keys, and 3,742 key replacements and 483 removals a year. It runs the model's evidence rule for the newest
50 posts, and adds their texts, names and epoch. Sizes are computed from the fields, for one seed and a linear history. Times are bytes over 5 Mbit/s, so they
are lower bounds, without handshake, slow start, loss or CPU. Only the last 1,024 content posts are generated, since no older one can be an ancestor.

| Feed | Without rule 4 | Rule 4, whole headers | With skeletons | And without identity bodies |
| --- | --- | --- | --- | --- |
| 1 million posts, 1 year | 8.60 MB, 13.8 s | 1.07 MB, 1.7 s | 0.66 MB, 1.1 s | 0.57 MB, 0.9 s |
| 10 million posts, 1 year | 8.61 MB, 13.8 s | 1.07 MB, 1.7 s | 0.66 MB, 1.1 s | 0.57 MB, 0.9 s |
| 5 million posts, 5 years | 28.14 MB, 45.0 s | 3.83 MB, 6.1 s | 1.79 MB, 2.9 s | 1.60 MB, 2.6 s |
| 10 million posts, 10 years | 52.59 MB, 84.1 s | 7.31 MB, 11.7 s | 3.21 MB, 5.1 s | 2.90 MB, 4.6 s |
| 1 million posts, 1 year, 512 content ancestors | 8.61 MB, 13.8 s | 1.07 MB, 1.7 s | 0.66 MB, 1.1 s | 0.57 MB, 0.9 s |
| 1 million posts, 1 year, no content ancestors | 8.59 MB, 13.7 s | 1.06 MB, 1.7 s | 0.66 MB, 1.0 s | 0.57 MB, 0.9 s |
| 1 million posts, 1 year, a flood of 100,000 notices | 17.50 MB, 28.0 s | 9.97 MB, 15.9 s | 9.56 MB, 15.3 s | 9.47 MB, 15.2 s |
| 1 million posts, 1 year, a flood within the allowance | 8.63 MB, 13.8 s | 1.10 MB, 1.8 s | 0.69 MB, 1.1 s | 0.61 MB, 1.0 s |
| 300 members, 1 year | 1.33 MB, 2.1 s | 0.36 MB, 0.6 s | 0.30 MB, 0.5 s | 0.22 MB, 0.3 s |
| 300 members, 5 years | 4.26 MB, 6.8 s | 0.94 MB, 1.5 s | 0.66 MB, 1.1 s | 0.47 MB, 0.7 s |
| 1 million posts, 1 year, three weeks away | 0.38 MB, 0.6 s | 0.11 MB, 0.2 s | 0.07 MB, 0.1 s | 0.07 MB, 0.1 s |
| 300 members, 1 year, three weeks away | 0.10 MB, 0.2 s | 0.07 MB, 0.1 s | 0.05 MB, 0.1 s | 0.05 MB, 0.1 s |

The first column is close to the 8.8 MB of control posts and identity logs that were measured on a generated feed of format 1.

| Target | Result in the last column, which is the chosen rule |
| --- | --- |
| First page in 2 s | 0.9 s of transfer. Without rule 4 it is out of reach |
| The same at ten times the posts | Met at the same churn. **Missed if they took ten years:** each year adds 0.26 MB, so 2 s lasts about three years |
| Three weeks away: 1 s for the open feed, 3 s for all 30 | 0.1 s, and 2.4 s for 29 feeds of 300 members and the large one (1.5 MB) |
| A new device with 30 feeds in 5 s | **Missed:** 7.0 MB, or 11 s, if no two feeds share a member. The logs of each page's authors dominate; a shorter first page would cut that |
| 200 MB after five years | All control posts and logs are 152 MB on the wire, before any store overhead. So a device must evict logs too, down to about 15 MB of evidence |

Splitting a header into a skeleton and a hashed detail saves 38% after a year and 56% after ten. Leaving out the identity logs' epochs saves another 13%. The limit on content ancestors hardly matters in an honest feed.
It is 128 rather than 512 because a hostile page can have 50 disjoint segments: 6,400 skeletons of about 70 bytes, or 0.45 MB.

## What changed from the starting design

| Question | What failed | Chosen |
| --- | --- | --- |
| Promise 4 under rule 4 | Following only verified ancestors' links misses a revocation. So does a link that claims the wrong identity | Every ancestor's edges count. An edge is a pair of tangle and ID, so a false one reaches nothing |
| Missing evidence | If a full peer needed more than a lazy one, one would hold what the other shows | One evidence rule for all peers. A withheld signature holds, and never rejects |
| False links | One in a control post holds every later post of the victim | Honest control posts cite only clean posts |
| Other subjects | Ignoring them gives wrong verdicts. Loading their logs lets one `revoke` demand 1,024 | Their roles are relevant, and their keys are not |
| Segment numbers | A member can jump to the maximum, open empty segments, or put a million posts in one | No numbers: at most 128 content ancestors. Pages go by order |
| Order | Any bounded key has a maximum, which a lazy peer cannot tell from an honest value. Time alone stays in the future after one wrong clock | An unbounded era, and a time that restarts with it |
| Labels and read markers | A thief backdates an order, or forks at an old sequence number. An offline backlog sorts below a marker | Hash chains by key with skip references: at most 136 posts a path among 40,000 |
| Changes | In their own segment they are absent from an old page | They belong to their target's window, and a page is one atomic bundle |
| Epochs | An unverified link may hide a key's revocation | `key_link` shows it in a skeleton. A rotator seals only to members that it has verified, so no post waits for 8 MB |
| Windows | Digests of two different windows differ although no post is missing | Digests over the intersection |
| Floods of notices | Any reader could add 9 MB to every page with 100,000 | Honest devices cite an allowance for each identity |
| Conversion | A parent of format 1 brings back the whole history, and any member could cite one | The formats share only the root. The owner grants again, and admins mirror removals |

Both known bugs that need new verdicts are fixed in the model: generations for `stolen_key_backdates_revocation_of_recovery`, and operation IDs for
`delayed_removal_cancels_grant_after_copy`. A copy must have the same key, so that another admin cannot weaken a removal by repeating its ID.

**Ownership cannot be handed over.** A second handover on old parents is valid, whether a stolen key signs it or, if it needs the phrase, the former
owner. If R3 applies to handovers, both lapse and the feed has no owner. If not, the thief is an owner for good. `test_alternatives.py` shows both.

Wrong guesses on the way, the first three found by reasoning:

- The allowance first excluded any post that put anyone over it. A member who gave different notices to two admins then kept one admin's removal uncited.
- Labels first used all control heads, which brought a flood back into every bundle.
- The two formats' revocations first ignored each other. Then an undo in format 2 could not override a removed admin's change in format 1.
- Three planted bugs survived the first tests: a withheld detail, a backdated removal after a recovery, and an old removal against a new grant. Each now has a directed case.

## Evidence

The model reproduces the verdicts, order, labels and change outcomes of all 45 vectors of format 1. Its random histories have withheld signatures, false links, forbidden and rejected
parents, and hostile orders. Lazy and full verdicts were equal in 400 histories of 130 posts, and so were the labels and outcomes from bundles. The recovery property
held in 400 more. CI runs 12 seeds. Each of 34 planted bugs fails a named test.

Signatures, hashes, encryption, erasure, relays' admission and timing are not modelled. Receipts and exports are modelled only as the sets that they cover. The rule for a control post
of a device that cannot yet tell which posts are clean has no test.

## Costs and limits

- **Fewer posts are ancestors.** A reply can be shown before what it answers. A post is not held for the log of an identity that cannot affect its verdict, although an
  ancestor links it. Promise 3 holds only if "missing ancestors" means missing evidence. Counting those logs costs the first column of the table.
- **A member can add what it uploads to everyone's page,** though never others' history: an admin by grants and removals, two members by citing each other's notices, and anyone by
  a huge era. Only quotas bound these. The era's cost is forced: if every valid order has a successor, orders have no greatest size.
- The allowance delays the notice of a person whose stolen key has used it up, by a day or more. Until then others' posts lack it in their past, and their epochs reach that key.
- Control history is never shed. A Merkle map from each identity to its control posts would make evidence logarithmic, and end floods. It was not built: the past of an entry that
  nobody opens could hold the author's revocation, against promise 4.
- A post that is written offline in an old era sorts before all of the new one. A dishonest post can sort before its parent.
- A relay that withholds a change from a bundle shows an old text until another peer supplies it. Format 1 notices that at the next descendant.
- A device with a window needs all logs, 8.6 MB once, to tell which control posts are clean and to seal an epoch to everyone.
- An older key cannot revoke a newer generation, even honestly. An offline recovery whose clock is behind the previous recovery's gets the older generation, and must be repeated online.
  Released peers hold every post that links an `add_key` of format 2.
- After a conversion, a removal reaches the other format only once an admin's device with that history is online. Until then the member can write there, and read what is written there. The owner
  becomes every admin's appointer. Old pages still need the whole history of format 1, and older devices see no post of format 2.

## Review

No history gave two peers different verdicts, or a valid post with its key's revocation in its past. The failures are in promise 3, in what honest devices
cite, and in everything that format 1 derived from ancestry. Each row below is a test in `test_counterexamples.py`.

### Promise 3 does not hold under rule 4

Bo posts a notice, and Chen's post has it as a parent. A peer without Bo's log holds the notice back, and shows Chen's post. All three are honest.
Three ways to turn the unfetched logs into references were considered:

| Definition | Result |
| --- | --- |
| A link is an edge only for descendants that have its identity among their `authors` | Tested: promises 3 and 4 hold. But an ancestor's ancestor is then no ancestor, and a post is shown above a held parent. That is the special reading under another name |
| No link is an edge | No key proof or `revoke_key` is in any feed post's past. Promise 4 is vacuous for keys, and the first sentence of promise 3 is false |
| Only the author's own links are edges | Every control post's author's log is an ancestor again, and most members post a notice within a year |

The cause is general. Promise 3 puts a post's key proof in its past, and ancestry is transitive. So a post needs the log of the author of each of its ancestors.
Rule 4 also shows posts whose ancestors are unsigned skeletons, where the rule for bodies requires all ancestors' headers to be verified and authorized.
The only literal solution is for ancestors to have fewer authors: see [sparse parents](#sparse-parents).

### Repaired

Only the first two repairs change verdicts. Ten planted bugs check the repairs.

| Counterexample | Repair |
| --- | --- |
| A writer signs one rejected grant to itself in each member's name. Its next post is valid, and needs every member's log | A rejected relevant post rejects its descendant |
| A stolen key starts an era in the identity log. A recovery inherits it, and then outranks a later offline recovery although every clock is right | Generations compare timestamps, which only the recovery key signs |
| **The recovery property, after a conversion.** The owner's long-revoked key grants in format 2 on the root, where no notice cancels it | A conversion starts with the owner's notice |
| **The recovery property, with the allowance.** The thief uses up the owner's, so nobody cites the notice, and R4 never applies | A device always cites its own key's notices. Its next grant or removal carries them |
| A device without logs takes a head with a false link from its peer. Its removal is valid, but unclean, so nobody ever cites it | Control posts cite only what the device has found clean. A new device needs all logs before its revocation keeps others' grants |
| The owner removes an admin together with a member whose grant has a false link. Nobody cites that removal | One `revoke` for each subject without a clean grant |
| A content parent with a false link keeps its victim out of an epoch. One that cites a flood bypasses the allowance | Content parents must be clean, and add no control post |
| Eviction dropped held posts, against promise 3 | It keeps them |
| A key revocation in one format never reached the other | Notices are mirrored too |
| An admin removes a writer in format 1 who is an admin in format 2. The owner's device mirrors that with its own seniority | A mirror needs the remover's seniority |

### Open, as expected failures

| Requirement | Counterexample | Possible repair, not modelled |
| --- | --- | --- |
| Promise 3 | Above | Sparse parents |
| Recovery property | The owner's revoked key converts a feed that the owner never converted. Its accomplice's posts are valid and unlabelled until the owner's device posts a notice | Only a key that is live in format 1 starts a conversion that devices follow, or the recovery key signs it |
| No member makes a page cost the history | A writer's post descends from any number of control skeletons. They need no signature, and the page is atomic | Commit each post with its changes separately, and send the cheap ones first |
| The same | An admin's grant flood stays in every page after its removal, which must cite the grants to keep them | Sparse parents |
| The same | One reader's `merge` with an era of 100 kB adds 100 kB to every later post, for good. With a limit on a post's size, it ends honest ordering | None that keeps the requirement on order. Bound the key, and exempt posts that are dated far ahead from "sorts after" |
| An admin may revoke writers | A false link beneath a writer's only grant holds every removal by the admin whom it names | With the whole-past rule that grant is itself held |
| Epochs | A stolen key uses up a writer's allowance, and receives new epochs after its notice | Rotate for every revocation that the writer holds, cited or not |
| Generations | After a recovery with a fast clock, that key outranks the key of a later offline recovery | Require a connection, or repeat the recovery |
| Conversion | Two admins mirror one removal. The second mirror cancels a grant that followed the first, since copies need one key | Only the owner's or the remover's devices mirror, or mirrors of one source are copies |
| Labels | A member withholds posts and publishes the next of its chain. The removal covers them, and they appear later without a label | The remover names only heads whose whole chain it has verified |
| Labels | A remover that has evicted a member's posts names no head, so all of them are labelled | Keep each key's chain head. A new device must fetch them |
| 40,000 offline posts | Reading the author's newest post marks its whole backlog as read | Markers hold ranges of sequence numbers |
| Changes | A device evicts a deletion below its window. An honest relay that lags then shows it the deleted text | Keep the checkpoint, and take old pages only from a relay that has reached it |

### Where the tests and numbers flattered

- Two thirds of the random feed posts are rejected: 12 seeds had 88 valid content posts and 33 valid removals. The first repair changed those histories, and the planted bug that follows
  only relevant ancestors' links then survived. `test_causal_past.py` now catches it, with its own generator, and an oracle that requires `rejected` where the old one accepted `held`.
- "Ten times the posts" is true by construction, since only the last 1,024 are generated. They have no changes, and the admins never change.
- The workload has no `key_link`. If one precedes each notice, a year costs 0.72 MB instead of 0.57, and ten years 4.38 MB instead of 2.90.
- The sizes leave out `order`, `sequence`, and the evidence for authors' names. Three weeks away assumes that the device has evicted no log.

### Sparse parents

Honest posts cite every control post, but that binds no attacker, who chooses its own parents. It serves only R2 to R4, overriding and epochs. So:

1. A verdict needs the whole past, signed and valid, as in format 1. There are no skeletons, no evidence rule, no clean posts and no allowance.
2. A post cites only the control posts about its author, its subjects, and everyone who has ever been an admin. It has no content parents.
3. A revocation lists the IDs of the grants that it keeps. R3 and R4 count a grant as seen if the revocation or one of its ancestors lists it.

`test_sparse_parents.py` models this. A writer's past has only its own and the admins' logs, any missing ancestor holds the post, and the recovery property holds in 400 random histories.
The sizes come from the same generator as above, with all ancestors' signatures and 32 bytes for each grant ever made. Times are again transfer alone.

| First page | Rule 4 | Sparse parents | Target |
| --- | --- | --- | --- |
| 2,000 members, 1 year, 50 posts | 0.57 MB, 0.9 s | 0.24 MB, 0.4 s | 2 s |
| 2,000 members, 10 years, 50 posts | 2.90 MB, 4.6 s | 0.65 MB, 1.0 s | 2 s |
| 30 feeds, 50 posts each | 6.9 MB, 11.0 s | 5.3 MB, 8.4 s | 5 s |
| 30 feeds, 20 posts each | 4.7 MB, 7.5 s | 2.9 MB, 4.7 s | 5 s |

The 7.0 MB further up was summed from rounded sizes. Ten years are met. Thirty feeds are met only with pages of 20 posts, and with no time left for round trips or loss. Shorter pages do not rescue rule 4: ten years still cost 2.69 MB.

The cost is that fewer posts have a revocation in their past. Promise 4 holds literally, but a removed writer's post that cites only others' newer grants is valid and labelled, where it was
rejected. The removal guarantee of encryption would cover almost no post, so it must be restated for the revocations that the writer **holds**, and an epoch must list those that it has seen.
Not modelled: those epochs, labels and changes under this rule, lists that exceed one post, and turnover among admins. An admin's flood of notices or admin grants still reaches every page.

### To decide before any byte is fixed

1. Sparse parents, or rule 4 with a reworded promise 3. Only the first keeps the promises word for word. It needs a full model and another review.
2. The order key: unbounded eras, or an exception to "sorts after every post that its author had seen".
3. Who may start a conversion, and who mirrors.
4. What a chain head proves for labels and read markers, and what a device keeps of the changes below its window.
5. The size of a first page.
