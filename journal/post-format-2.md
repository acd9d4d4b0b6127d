# Post format 2: a first page without the whole history

This is a design with [an executable model](../models/format2/README.md), which states the rules. It is implemented as an option: [the plan](#implementation-plan) says what is built and what remains.
It is the second design: a review found that
[the first](#the-rejected-design-lazy-identity-logs) broke promise 3. [The review of this one](#review-of-the-second-design) repaired 13 counterexamples and left 10.
[The last decisions](#the-last-decisions) resolve those, and [their review](#review-of-the-last-decisions) changed several. Where sections differ, the later one holds.

## The problem

In format 1 every earlier post is an ancestor, and promise 3 needs all ancestors. A new member of an encrypted feed with a million posts and 2,000
members needs 122 MB before the first page, and was measured at 467 s on the busy link. An ID covers the body hash, so no encoding gets below 32 bytes a post.
The target is 2 s, also at ten times the posts, with all five promises word for word and with nobody trusted for a verdict.

Four designs had failed before any model:

| Design | MB | Counterexample |
| --- | --- | --- |
| Elided signatures | 59 | A writer withholds one signature. A reply is valid here and held on other peers |
| Verdicts from control heads alone | 8.8 | Old control heads and a new ordinary parent: valid, with the revocation in its past |
| Snapshots | 0.3 | Trusts the signer. Two late posts that differ only in a pruned parent have opposite verdicts |
| A new tangle for each generation | 4.7 or more | A removal that is concurrent with the new root is lost |

## Sparse or dense control parents

Promise 3 puts a post's key proof in its past, and ancestry is transitive. So a post needs the identity log of the author of each of its ancestors, and the only
way to need fewer logs is for its ancestors to have fewer authors. Both remaining designs keep format 1's verdict over the whole past, and take content out of it.
With **dense** parents a post cites every control post. With **sparse** parents it cites those about its author and the admins.

`measure_first_page.py` generates members with four keys. Among 2,000, a year has 3,742 key replacements and 483 removals, and 3 of the 10 admins change. Each post of a page has another author.
The 30 feeds are one of 2,000 members and 29 of 300, with no member in common. Sizes are computed from the fields, with texts, names and epochs, for three seeds.
Times are the worst seed's bytes over 5 Mbit/s. **They are lower bounds,** without handshake, slow start, loss or CPU.

| First page | Sparse | Dense | Target |
| --- | --- | --- | --- |
| 2,000 members, 1 year, 50 posts | 0.24 MB, 0.4 s | 5.6 MB, 8.9 s | 2 s |
| The same, 20 posts | 0.16 MB, 0.3 s | 5.5 MB, 8.9 s | |
| 5 years, 50 posts | 0.48 to 0.51 MB, 0.8 s | 17.4 MB, 28 s | 2 s |
| 10 years, 50 posts | 0.78 to 0.84 MB, 1.3 s | 32.2 MB, 52 s | 2 s |
| The same, 20 posts | 0.61 to 0.64 MB, 1.0 s | 32.2 MB, 52 s | |
| Three weeks away, the open feed, 50 posts | 0.05 MB, 0.1 s | 0.20 MB, 0.3 s | 1 s |
| Three weeks away, 30 feeds, 20 posts | 0.55 to 0.66 MB, 1.1 s | 1.3 MB, 2.2 s | 3 s |
| The same, 50 posts | 1.27 to 1.39 MB, 2.2 s | 1.9 MB, 3.0 s | |
| A new device, 30 feeds, 20 posts | **2.8 to 3.2 MB, 5.1 s** | 30.0 MB, 48 s | 5 s |
| The same, 50 posts | 5.3 to 5.7 MB, 9.1 s | 30.5 MB, 49 s | |
| The same, 20 posts, 3 admins in each small feed | 2.4 to 2.6 MB, 4.1 s | 29.9 MB, 48 s | 5 s |

- **The new device's 5 s are missed** with ten admins a feed, once round trips and loss are added. Members that feeds share would cut the bytes, if a log is sent once.
- No row depends on the number of posts, by the validity rule: content has no content ancestor. The generator therefore makes no old content.
- Both columns leave out the bodies of identity posts. With them the new device needs 4.1 to 4.8 MB, and the dense first row was 8.6 MB in the first design's generator.
- The sparse column is signed by the model's own policy. The dense one is extrapolated from the mean size of each kind of post. The pages have no changes.
- After five years the 30 feeds have 93 MB of control posts and logs on the wire, and up to 28 MB of announcements. A device evicts neither, so 200 MB hold only if the store adds little, and detaches identity bodies.

| | Dense | Sparse |
| --- | --- | --- |
| Targets for a new member and a new device | Missed by 4 to 26 times | Met, and about at the limit |
| Signed order, chains, spans, bundles, windows, conversion | Needed | Needed |
| R3 and R4 | Unchanged | "Seen" includes a list |
| Choice of parents | All control heads | 150 lines of policy in the model |
| Epochs | Usable by the post's past | Usable by what the writer holds |
| A reader's flood of notices | In every later page, for good | In its own posts only |
| Recovery property | As in format 1 | Needs one dense grant for each restored member |

Sparse parents are chosen. Dense parents are a valid policy under the same rules, so they are the first step of the implementation, and the fallback.

## Does promise 4 still mean something?

No attacker gains a choice of parents: it could always cite an old past. The risk is in what honest posts leave out. Three tests check that.

- Every held revocation that cancels a post's key or role is in its past, and the post is rejected. The test tries all pairs.
- The same 100 random actions, each with the same partial knowledge, build a feed of format 1 and a sparse one. Verdicts, roles, labels and the outcomes of changes are equal.
  One difference is exempt: a label for a revoked key waits for its notice, where in format 1 any link to the `revoke_key` can cause it.
- The recovery property holds when the owner has only part of the history, and the old keys then sign with arbitrary parents and lists.

All random tests passed on 1,000 seeds before the review. After it, the comparison with format 1 passed on 400, and those of verdicts, windows and epochs on 150. CI runs 20. The model reproduces format 1's 45 vectors. Each of 71 planted bugs fails a named test.
Signatures, hashes, ciphers, erasure, admission, receipts, the byte layout, the limits of 256 parents and 1,024 spans, and timing are not modelled.

The review's sketch of sparse parents, and the first attempts here, failed like this:

| Attempt | Counterexample | Chosen |
| --- | --- | --- |
| Any ancestor's list counts | An admin's notice lists a grant that it withholds. The owner's removal cites the notice, and the accomplice survives the recovery | Explicit adoption, of verified lists only |
| Only a revocation's own list counts | Each notice repeats all earlier lists, which is quadratic | The same |
| A change's target is a reference, as in the first design | A removed admin can hide every future post | The target is a parent, and content cites the admin revocations |
| Cite every revocation about a former admin | A removed admin backdates its own resignation on top of a flood | Late revocations are left out |
| Anyone with an admin grant counts as an admin | One admin promotes everybody, and all notices are in every page for good | Late grants do not count |
| Revocations cite the other admins' revocations | One admin's flood stays in their past after its removal | They cite almost nothing, and summaries keep the parents few |
| The owner restores a member by a sparse grant | An offline, honest admin promotes a writer whom the owner removes. The grant lacks that removal, so the writer's backdated `revoke` cancels it | A dense grant as well |
| A conversion counts if its key's notice has seen it | The revoked key converts just before the notice | Its key must be live, and the owner renews it |

All eight were found by reasoning, and the random histories did not produce the seventh.

## The order key

No member may enlarge later pages, so the key is bounded. An exception to "sorts after every post that its author had seen" is then forced.

Since no arrival changes the order of two posts, the order is one fixed relation on posts with their evidence. If a page's size is bounded, there are finitely many of
those, so some valid post by a writer is the last. Its validity rests on bounded evidence, so a member can sign it, without first making a long chain. An honest
author who sees it can sign nothing later. The argument leaves out proofs of sequential work, which would bound the attacker's speed instead.

The exception that was chosen first, which [was wider than the argument forces](#the-argument-about-the-order-key), is posts dated over a day ahead of both its clock and its relays. It includes an honest post with such a clock. A member who keeps
posting at the horizon makes the others' posts sort by their clocks, so that two posts within a clock's error can swap. It changes no size, and no post moves.

## The 13 open counterexamples of the first design

| Counterexample | Now |
| --- | --- |
| Promise 3: a post is shown above a held parent | Any missing ancestor holds it |
| The owner's revoked key converts the feed | The successor is a separate tangle, which devices follow only on a live key's post |
| A writer's post with a huge past blocks the page | Each post is committed on its own, the smallest first |
| An admin's flood outlasts its removal | The removal need not keep it |
| A huge era | 64 bits, with the forced exception |
| A false link makes a writer irremovable | That grant is held |
| An exhausted allowance keeps a stolen key in epochs | No allowance. Every held revocation forces a rotation |
| A recovery with a fast clock outranks a later one | Generations compare pasts. Concurrent ones cannot revoke each other without the phrase |
| A second mirror cancels a later grant | Copies need no common signer. One who knows the `operation` has seen the removal, and could grant again anyway |
| A withheld post escapes its label | Spans cover only verified runs |
| A remover with a window labels old posts | Runs outlive eviction |
| The newest post marks its backlog as read | A marker's span has a first sequence |
| A lagging relay revives a deleted text | Tombstones |

**Ownership cannot be handed over.** A second handover on old parents is valid, whether a stolen key signs it or, if it needs the phrase, the former
owner. If R3 applies to handovers, both lapse and the feed has no owner. If not, the thief is an owner for good. `HandoverTest` shows both.

## Costs and limits

- **A live admin can enlarge every page,** by its own uploads or by citing all control posts, though never by content. Its removal ends that, unless another admin was promoted in the meantime and has posted a notice. Members who were granted in the meantime
  need new grants, and the posts under dropped grants are labelled. A flood in the owner's identity log, also by a stolen key, stays. Only quotas and admission bound these, and no argument shows that this is forced.
- An admin whose promotion a granter had not received, and whose removal as a writer it had, can cancel that ordinary grant. Format 1 spares it. A restored member falls back on its dense grant.
- Honest content no longer has others' content in its past. A reply can be shown before what it answers. A relay that withholds a post or a change is found by reconciling with another peer, and not at the next descendant.
- A new device needs all control posts of a feed once, 6.6 MB in the large one after a year, before it can write there encrypted or sign a control post.
- A revocation that is signed offline labels the posts that its device never had.
- Released peers hold every post that links an `add_key` of version 2, in feeds of format 1 too.
- A converted feed's old pages still need the whole history of format 1, and older devices see no new post. A removal reaches the other tangle only once an admin's device with both is online. Until then the member
  can read and write there.

## Review of the second design

A model that had not worked on the design reviewed it. No history was found in which promises 2 to 4 fail: the verdict is format 1's, over the whole past. Promises 1 and 5 are not modelled.
The counterexamples are in what honest devices leave out of that past, so the promises hold while a user gets less from them. All were found by reasoning.
The scenarios of `test_revoked_access.py` run in both formats, and format 1 passes each.

### Repaired

| Counterexample | Repair |
| --- | --- |
| An admin gives another a second grant with a smaller past, which becomes its role proof. After its own removal it backdates a `revoke` of that grant, and the other's later grants lapse | Admins choose their proof as in format 1 |
| After a recovery, a restored admin still uses its old grant. The owner's stolen key revokes that, and the admin's new grants lapse. **So a recovery did not end the thief's reach** | The same. A thief's order of 2^64 - 1 does not make its grant the newest |
| An admin's stolen `manage` key backdates a resignation that keeps a withheld promotion. That makes the notice late and its author a former admin, so nobody cites it. **The accomplice can hide any later post and cancel any later grant** | Only a revocation that is not late itself drops a post. A former admin's notices stay until such a `revoke` |
| The same, by an admin who has resigned: a second resignation with a smaller past replaces the first | The same. The price is that it can enlarge pages until a senior admin removes it |
| A removed member signs a resignation with the removal's `operation`. An admin who lacks the removal grants it again, and that grant survives | A resignation is no copy of a removal. This is the only changed validity rule |
| An admin resigns on top of a flood. Its removal had to cite that, so the flood stayed for good | A `revoke` cites cancellers only where its author lacks seniority |
| A former admin who is now a reader resigns on top of a flood, and every later post cites it | Posts under a lower role are not cited |
| An honest notice adopts the thief's, with a flood in its past or as its adopted chain | An adopted post may add no more posts than entries |
| Conversion: an admin removes a member in the old feed, then replaces that key. No copy was made, and **a mirror granted the member again** | The removal is copied once the notice has seen it. Mirrors wait for a confirmation |
| Conversion: a mirror revoked an offline admin's promotion before anyone could confirm it | Mirrors wait |
| Conversion: a concurrent notice cancels a thief's grant, but the owner has granted that member in the successor | Cancellations by R3 and R4 are copied |
| The same history: a mirror restored that member in the old feed | Mirrors wait |
| Conversion: an admin who was removed in the old feed grants an accomplice in the successor, and the copy keeps that grant | A copy keeps only what its source had seen |

### Left open by the review

Each was an expected failure until [the last decisions](#the-last-decisions).

| Counterexample | Options |
| --- | --- |
| **A removed member reads a reply to a later post.** A relay withholds the removal, and delivers the owner's next post and its announcement. The reader opens that while it is held, but replies under the old epoch. Format 1 holds the owner's post. No hostile relay is needed if the link drops after the first page | Open only valid announcements, which costs the first page all control posts. Or refuse to encrypt while an opened one is held, which lets any member block the writers. Or let an announcement state whom it excludes, and rotate without those: a false one then causes only gaps. The third looks best, and is not modelled |
| **A revoked key of the owner enlarges every later page for good,** even a `standard` key after a recovery. It floods the identity log and revokes itself on top. Any admin's key can do so until that admin's removal | Link only the revocations that cancel something new. That ends with the person's next identity post, which cites all heads, unless identity logs get kept lists too. Or accept it, with a quota for each log |
| **Wrong clocks break the order,** which was a fixed requirement: a clock two days ahead, or one reset after weeks offline. The former's post is also missing from the newest page | See below |
| A member dates a page of posts beyond the horizon. They have no label, and fill the newest page when their time comes, long after the removal | Leave a removed member's posts out of the newest page if their order is above the removal's |
| A writer signs 20 posts on a flood or on all control posts. The newest page then has no small bundle. The first design's test for this had been weakened to one such post | A byte budget for each bundle of a page, with placeholders |
| One dense notice by a live admin puts all control posts in every page | A validity rule for the parents of revocations would bound a notice, but not their number |
| An admin's flood outlasts its removal in the notice of an admin who was promoted meanwhile | Remove that admin too, and grant it again |
| A removed admin backdates the removal of its appointee on top of a flood. It is the only canceller, so everyone cites it | The owner's device signs a small removal of that appointee |
| A removed writer, whose promotion the granter had not received, cancels that later grant | Accept it, and list the member for restoring. It needs a concurrent or withheld promotion by an admin, and grants signed after its arrival are safe |
| Conversion loses seniority: only the owner can remove an admin of the base | Each appointer grants its admins again, in place of the owner |

A search withheld each cancelled admin grant of about 740 random histories, 859 grants in all, from a device with the repaired policy. In 90 cases its admin revocations did not cancel the grant.
In 83 of them the canceller was a `revoke` of that member, as in the row on the unseen promotion. In 7 every canceller was dropped. These were classified by rule, and not read one by one.

### The argument about the order key

It has a gap: the last of the finitely many posts may need signatures that the attacker lacks. It is repaired by taking two writers. If each can always sign a post after the other's, there are
infinitely many posts, so one of them can sign a post that the other cannot follow. So **some** exception is forced, against a hostile writer.

It does not force one for honest posts. With a horizon of 2^63 plus the clock, every wrong clock is followed, and only a deliberate key is beyond it. The cost is that one wrong clock turns the
order into a counter for good, so that concurrent posts no longer sort by time. Format 1 avoids that with up to four timestamps, and a signed list of that kind has not been modelled.

### The tests and the byte counts

- The comparison with format 1 gives both feeds the same role proofs, and has no dishonest parents or lists. So it could find none of the first five repairs. It also left out the labels of changes, which it now compares, with the same exemption as for content.
- The rewrite had lost these checks, which are back and pass: a post is rejected exactly if its past revokes its key, also through another member's links; the backdated removal, and posts above the
  restoring grant, in the recovery property; eviction at the median; all 40,000 posts of the backlog are unread; and the copy of a removal by the original appointer.
- Three had been weakened to fit the design, and are expected failures above: the order with wrong clocks, a writer's page, and encryption by a writer who lacks a revocation.
- After the repairs, seed 0 has 0.24 MB for the first row, 0.77 MB after ten years and 3.2 MB for the new device. All sizes assume that no admin is hostile or signs a dense revocation, and pages without changes.
- The 5.5 MB before a new device can write left out the announcements, which are control posts too. At 250 bytes for each of 4,225 revocations, it is 6.6 MB and 10.5 s after a year, 23 MB after five and 43 MB after ten.
  The identity epochs that a rotation needs are extra. Until then the device cannot publish in an encrypted feed that it already shows, and no target covers this.

## The last decisions

All ten expected failures pass. The header gained an era and a grant's `seniors`. Everything else is a policy, which can change later without a new format.

### Encryption: a private epoch

The review suggested that an announcement states whom it excludes. That was rejected by reasoning, and not built. The list is cumulative, 4,225 entries after a year, and must arrive before the page is shown. A false one can exclude everybody, and
whoever repairs that gap must honour the list or leak. So its worst case is a reply that only its author can open, and the chosen rule does just that, with no list: a device that has opened an unverified epoch writes under a private one, and shares it once verified.

This equals format 1. The author of a shown post held only revocations that are in the past of the dense post with its secret, so a device that has verified that post holds them too.

The same rule lets a new device write **with only its own bundle, in place of 6.6 MB.** Its post is saved at once, but others still read it only after that download. Sealing earlier would rest on someone's claim of who the members are.

One cost is forced. A device that shows a post early cannot tell a relay that withholds a removal from a writer whose announcement has an ancestor that does not exist. It must withhold its reply in the first case, so it does in the second, until the user dismisses that epoch.
Only a device that is loading a page ahead of the control posts is exposed. The alternative, showing nothing early, costs the first page 9 s.

### Identity logs: sparse too

Honest posts cited all heads of a log, so any flood became an ancestor of the person's next post. They now cite the live keys and one canceller of each dead key, and a recovery cites only what the phrase signed.
No validity rule changed, and no kept list was needed: a log has few live keys, so they can be parents. A flood stays only in grants and keys that were signed on top of it, until they are replaced.
A revoked `manage` key can still put a flood under its backdated revocation of a live key, which a recovery ends. The price: a revocation no longer has its subject's app keys in its past, so they share the grace period of unknown keys.

### Order: an era

| Option | Result |
| --- | --- |
| A horizon of one day | Wrong clocks break the order |
| A horizon of 2^63 ms | One wrong clock makes the order a counter for good |
| Format 1's four timestamps, signed | 32 bytes, and still a counter after four wrong clocks. Not modelled |
| **An era and a time** | The post after a wrong clock starts an era, and posts sort by time again. One more byte in a stream |

An honest post raises the era by at most 1, so honest devices alone stay within every horizon for 2^32 posts, with any clocks. The remaining exception needs a hostile writer, and [is forced](#the-argument-about-the-order-key).
It extends to honest posts that follow a hostile one: a device follows finitely many orders, the writer signs the last, and an honest reply is then beyond the horizon of any device with the same clock. This horizon moves, and reaches the reply a millisecond later.
The cost of an era is that a post written offline in an earlier one sorts before all posts of later ones.

### What one member adds to the newest page

- **A writer** fills at most half of it, and its bundles are sent after all smaller ones. So it adds no byte before another author's smaller bundle, also with scheduled posts. Two writers can fill a page, as they can by just posting.
- **An admin and all of its appointees** add at most three budgets of about 128 kB to a post: revocations, key revocations and a summary. Each grant on the post's proof chain can carry as much from its own time. The owner's budgets are 16 times that.
  An admin can still delay single posts, by a large grant or change, but it could also remove their authors or hide them.
- **The price is forced.** A removed admin's change of a later post is rejected only if a revocation is in that post's past. One admin can appoint and remove any number of others, one `revoke` each. So either a past is unbounded, or some
  of them can change later posts. The bound is a fixed requirement, and the other is not: such a change is labelled, and an admin overrides it. They can also cancel later grants of `admin` to their own appointees. The owner's removal is cited first, and ends both.
  If a hostile appointer made its appointee's grant too large to cite, the owner removes the appointer and drops that grant.

The budgets cut none of the 184 admin revocations of the ten-year feed. Nor do a quarter of an appointee's or half of the owner's, and a quarter of the owner's cuts 13.
The first attempt took candidates by their count of ancestors, so a few long lists displaced the owner's removal of their author. They are now taken by size.

### The other two

- **The unseen promotion.** A grant below `admin` is now followed by a dense one, which has format 1's past. An encrypted feed needed a dense post for each grant anyway, to seal its epochs. No rule on the `revoke` helps, since its signer can cite the sparse grant.
  A grant of `admin` needs no second one: only seniors can cancel it, and they are known admins. The promoted member can still make labelled changes of posts whose authors lacked the promotion.
- **Seniority after a conversion** is listed in the owner's grant. Waiting for each appointer to grant again would have needed them online. R3 no longer links an appointee to its appointer there, which matters only for grants that a removal has not seen.

### Sizes

The second grants double the kept lists, and the `identity_merge` posts leave the pasts. These are for seed 0, with every member granted twice.

| First page | Before | Now | Target |
| --- | --- | --- | --- |
| 2,000 members, 1 year, 50 posts | 0.24 MB | 0.30 MB, 0.5 s | 2 s |
| 10 years, 50 posts | 0.77 MB | 0.90 MB, 1.4 s | 2 s |
| Three weeks away, the open feed, 50 posts | 0.05 MB | 0.05 MB, 0.1 s | 1 s |
| Three weeks away, 30 feeds, 20 posts | 0.55 to 0.66 MB | 0.55 MB, 0.9 s | 3 s |
| A new device, 30 feeds, 20 posts | 3.2 MB | **3.2 MB, 5.1 s** | 5 s, still missed |

### Changes to the tests

The review's edits of existing tests were compared with their originals. All are as strict or stricter. One of its new tests was too weak: the one for wrong clocks passed if either of its two cases did, and now needs both.

| Test | Change |
| --- | --- |
| The withheld removal | The owner's post names its epoch, a field that the model lacked |
| Three floods by admins | Their scenarios and limits are unchanged, but they run with a budget of 30, since 60 posts fit in the real one. A new test exceeds the real one |
| The second resignation, the dropped grant and the thief's order | Their inputs were adapted, so that they still reach the rule that they test. Their planted bugs fail them |

The random tests of verdicts, windows, epochs and the comparison with format 1 passed on 200 seeds. They have no floods, and the comparison signs no second grants.
Not modelled: the automatic new grants and removals, the refusal of a large identity log, signing settings again, and the order of sending across feeds.

## Review of the last decisions

A model that had not worked on the design reviewed it. No history was found that breaks promises 2 to 4, and none against the era's bytes or the verdicts of `seniors` and generations. One verdict and one body type changed.
All counterexamples were found by reasoning. Each has a test, except the body type.

### Repaired

| Counterexample | Repair |
| --- | --- |
| A removed admin backdates a copy of a member's removal. An admin who lacks the original restores the member, **and that grant survives the removal** | A copy counts only if its proofs are live in the grant's past. This is the changed verdict. The cost: a delayed copy cancels a grant that was signed after the first copy's key was replaced |
| **A recovery did not end the thief's reach.** The owner's stolen key pads a backdated `revoke`, which displaces the notice from the budget. An accomplice then hides any later post | Dropped posts have a separate budget |
| The same key adds the owner's budget, 2 MB, to every later page | That budget is 128 kB |
| An admin's stolen key displaces the notice by a padded resignation | Posts by live keys come first |
| An honest admin's notice exceeded its budget from about 2,000 members that it had granted | One grant for each member, which doubles that number |
| A removed admin backdates each member's removal on a flood. Every restored member's grant cited that, so **every page had the flood for good** | A grant leaves out late removals that cannot cancel it |
| The same flood is in the bundle of each earlier post, to decide its label | A page cuts those revocations to a budget |
| A notice did not keep the removals of writers. After an admin replaced a key, they all looked backdated, and **`feed restore --all` would grant those members again** | An admin's grants, removals and notices are all kept |
| A thief signs only a dense grant. An honest device adds the sparse one by itself, and the accomplice survives the notice | No automatic grant |
| The owner's device copies a thief's oversized removal by itself, and so cancels the restored grant | No automatic copy |
| A recovery with `--keep` lets the kept key lapse. If it cites that key, the stolen keys in its past stay live | It cites the kept keys, and names all others in its past |
| Nothing told a private announcement from a dense one, whose past decides its recipients and verifies its epoch | Body type 35 |
| A writer posts under an announcement with a missing parent. Every device that loads that page then writes privately until its user acts | A page has envelopes only of valid announcements, so this also needs a lying peer |
| A removed member forces a rotation with each revocation of its own keys | Only current members' logs count |
| Posts beyond the horizon are in every window, and never evicted | A window ends at the horizon |
| Two removed writers have scheduled posts, and fill the newest page at any later time | Posts with an ended proof count as one author's |
| A device with a reset clock starts an era with each post, also online. Others' offline posts then sort too early | It signs the later of its clock and its relays' time |
| Conversion gives each appointee of one admin its own budget | Grants with `seniors` share one |
| Conversion: a false copy, by a removed admin or by the subject's appointee, suppresses the real one | A copy must not be late, and needs seniority |
| An app key posts as its person in a stranger's feed that names a feed of its scope as `predecessor` | A device follows such a feed only if both roots have the same author |

The first repair of the restored member's grant left out every late removal. Seed 196 of the comparison with format 1 showed that one can cancel the grant, if the revocation that makes it late is left out too.

### Dropped rules

| Rule | Cost |
| --- | --- |
| The second, dense grant for every member | **The unseen promotion is a limit again.** A removed writer whom an admin promoted concurrently can cancel the grants that were signed before their granter received that promotion. So can an admin whose removal a budget has skipped. In both formats they can already cancel every grant from before their removal, and the remedy is the same `feed restore`, which still signs a dense grant. The test now asserts this limit, and that both other cases hold |
| Automatic grants and copies | The owner acts on a warning. A member with only a dense grant has large posts until then |
| A grant cites a canceller of each of its subject's dead grants | The subject's own backdated resignation may cancel it |

### Sizes

These are for seed 0. The generator now counts the removals of writers in the kept lists. The budgets cut none of the ten-year feed's 184 admin revocations.

| First page | Before | Now | Target |
| --- | --- | --- | --- |
| 2,000 members, 1 year, 50 posts | 0.30 MB | 0.24 MB, 0.4 s | 2 s |
| 10 years, 50 posts | 0.90 MB | 0.83 MB, 1.3 s | 2 s |
| A new device, 30 feeds, 20 posts | 3.2 MB, 5.1 s | **2.9 MB, 4.6 s** | 5 s |

That leaves 0.4 s for round trips and loss, so the target will probably still be missed. Of a small feed's 94 kB, 57 are identity posts and 13 are kept lists. Three more savings were computed for that feed, and not adopted:
a first page of 10 posts (25 kB), empty bodies in new `add_key` posts (6 kB), and back-references for subjects in the stream (6 kB). The first needs no new rule.

### Limits that remain

- A notice with over about 4,000 entries is never cited, unless it is the owner's. The stolen key's appointees can then hide later posts, with a label, until the owner removes that admin.
- An offline recovery cannot revoke the keys of an earlier recovery that it lacked. The user must enter the phrase again, where format 1 revokes them at the next sync.
- Only the phrase opens a post under a private epoch whose device was lost or revoked before it shared that.
- Control posts are never evicted, so only the relays' quotas keep a reader's flood out of a device's storage budget.

The random tests of verdicts, budgets, windows, epochs and the comparison with format 1 passed on 300 seeds.

## Implementation plan

A feed of format 2 works from end to end, as [an experimental option](../docs/specification/format-2.md). [Sparse posts and conversion](sparse-posts.md) and [the first page](page-delivery.md) have the later decisions and the measurements.

### What is built

| Part | Where | State |
| --- | --- | --- |
| Bytes | core: `post/format_2.rs`, `codec/` | As [specified](../docs/specification/format.md#format-2) |
| Verdicts | core: `authorization/seen.rs` | Kept lists, adoption, copies, `seniors`, generations, `predecessor`. The model's 103 vectors agree through the store, also shuffled and with restarts |
| Order, chains, labels | core: `graph/log/content_index.rs`, `graph/spans.rs` | Runs are computed from a key's posts when a revocation is signed |
| Composition | core: `compose/format_2.rs`, `compose/sparse/` | Sparse messages, grants and revocations, with budgets and summaries. Identity posts stay dense |
| Cascades | core: `graph/dense_context.rs` | They read the dense context of a sparse post |
| Conversion | core: `graph/conversion/`, device: `node/access/conversion/`, `view/converted.rs` | `feed convert` |
| Generations | device: `node/enrollment/recovery.rs` | `init --recover --format 2` |
| Encryption | device: `node/keyring/` | Epochs that are opened ahead of the control posts, and private epochs |
| Store | `entry/codec.rs` | Entry flag 32, with whole IDs |
| Sync | `engine/channel/page_*.rs`, core: `graph/bundles.rs` | Bundles, page requests and resumed downloads |
| Receipts | relay: `home/receipts.rs`, device: `node/outbox/` | Each post is named |
| Read markers | device: `node/read_state/format_2.rs` | Spans |
| Tests | | `tangle-lab replay`, `simulate --format 2` with the oracle `reference/format_2.rs`, the workloads `sparse-posts`, `pages` and `conversion`, the fuzz targets, `tests/cases/format-2/`. `TANGLE_FEED_FORMAT=2` runs any case, device test or fault run in format 2 |

With dense posts, a newcomer's first page in an encrypted feed of 2,000 members took 4.8 to 5.8 s and 3.0 to 3.2 MB on the busy link, with 100,000 posts as with a million. Format 1 took 23 s and 14 MB for 100,000.

### Decisions of the implementation

The model has no checkpoints, receipts or old peers. Format 1's versions of those rest on heads, and heads no longer cover messages.

- **A checkpoint's digest is a hash of a set.** Keeping every message as a head would make a million heads. Treating `previous` as an edge fails, since no verdict reads it and a dishonest writer can name anything.
  A sum of IDs modulo 2^256 falls to Wagner's generalized birthday attack. So it is LtHash16, with a snapshot every 512 entries.
- **Receipts name every post**, for the same reason: a receipt for a later message says nothing about an earlier one.
- **Only an end with an empty log announces bit 39.** Announcing it always added 5 bytes to each `Open` of format 1, and an end that has posts of the feed has shown that it reads them.
  The simulator found a false refusal in the first version of this rule, at seed 233.
- **Devices do not refuse each other.** 90e0eba8 ends a whole direct sync at a `Refuse`, so its other feeds would never have become current.
- **The shortcut for new posts needed a second form.** Format 1 knows that a post is in no stored page when a parent is recent. A message of format 2 has old parents, so each loaded a page of the ID index,
  and seed 112 missed the simulator's 10 s. A post whose order exceeds that of all stored posts is in no page either.
  That took a seed of the workloads `encryption,long-history,two-homes` from 8.6 to 6.1 CPU-seconds. Format 1 takes 3.7, and the rest of the difference is not explained.

### What remains

Format 2 should not become the default before the first two.

1. **Stored runs, and a receipt for a span.** A large backlog is [slower than in format 1](sparse-posts.md#format-2-beside-format-1). A relay can sign for a key's chain only if it knows that chain to be whole, which needs runs in the chains table.
   Such a receipt would also spare the channel that the audit now opens for each unfollowed feed with own posts. A revocation would no longer read its subject's posts.
2. **Read markers of more than 1,024 keys.** Format 1 needs a head for each open branch, and format 2 one for each key that has written.
3. **Eviction** in `tangle-store` and `tangle-browser`, with runs and tombstones.
4. **Size.** Write `previous`, `skip` and `epoch` as back-references in the store, as the stream does.
5. **Sparse identity posts.** Until then a flood in a person's identity log is in the past of each later key of that person.

### Format 1's tests in format 2

With dense posts, CI's two fault runs passed in format 2, and so did over 230 cases. With sparse ones, about 21 of 400 device tests fail under `TANGLE_FEED_FORMAT=2`. Most count the posts of format 1, three allow too little time or bandwidth, and one is unexplained: `a_revoked_device_keeps_its_offline_feed_and_a_repair_on_another_device_follows_it`. CI's two fault runs and one test of the browser pass with sparse posts. **Not yet run in format 2:** the cases that need an earlier release, and those of `fleet`, `local-network`, `page` and `upgrades`. These fail:

| Case | Reason |
| --- | --- |
| `follower_upload_omits_valid_posts` | A removed writer's message is no ancestor of another's, so a relay does not take it from a follower without a role. The docs state this |
| `incomplete_repair_succeeds`, `repair_signs_void_removal`, `repair_leaves_orphaned_ban`, `first_repair_signs_no_posts --no-copy`, `repair_keeps_copy_of_deleted_post --discard` | They expect posts that wait for a lost message. In format 2 none does |

Format 1's `bench backlog --only cpu` took 52.8, 52.5 and 62.8 CPU-seconds before format 2, and 52.6, 53.6 and 63.8 after, in alternating runs of development builds on a loaded machine.
`bench adversarial` reports the same memory for each post. A decoded `Header` has one more pointer.

## The rejected design: lazy identity logs

Commit ea6de566 has its model, its review and its tests. Honest posts cited every control post, but a verdict verified only the signatures and identity logs that could affect it ("rule 4"), and
took the other ancestors as unsigned skeletons. It had an unbounded era in the order key, up to 128 content ancestors, and an allowance for notices.

| Feed, 50 posts | All logs, with bodies | Rule 4, whole headers | With skeletons | And without identity bodies |
| --- | --- | --- | --- | --- |
| 1 year, 1 or 10 million posts | 8.60 MB, 13.8 s | 1.07 MB, 1.7 s | 0.66 MB, 1.1 s | 0.57 MB, 0.9 s |
| 5 years | 28.14 MB, 45.0 s | 3.83 MB, 6.1 s | 1.79 MB, 2.9 s | 1.60 MB, 2.6 s |
| 10 years | 52.59 MB, 84.1 s | 7.31 MB, 11.7 s | 3.21 MB, 5.1 s | 2.90 MB, 4.6 s |
| 1 year, a flood of 100,000 notices | 17.50 MB, 28.0 s | 9.97 MB, 15.9 s | 9.56 MB, 15.3 s | 9.47 MB, 15.2 s |
| 1 year, a flood within the allowance | 8.63 MB, 13.8 s | 1.10 MB, 1.8 s | 0.69 MB, 1.1 s | 0.61 MB, 1.0 s |
| 300 members, 1 year | 1.33 MB, 2.1 s | 0.36 MB, 0.6 s | 0.30 MB, 0.5 s | 0.22 MB, 0.3 s |
| 300 members, 5 years | 4.26 MB, 6.8 s | 0.94 MB, 1.5 s | 0.66 MB, 1.1 s | 0.47 MB, 0.7 s |
| 1 year, three weeks away | 0.38 MB, 0.6 s | 0.11 MB, 0.2 s | 0.07 MB, 0.1 s | 0.07 MB, 0.1 s |
| 300 members, three weeks away | 0.10 MB, 0.2 s | 0.07 MB, 0.1 s | 0.05 MB, 0.1 s | 0.05 MB, 0.1 s |

A new device with 30 feeds needed 6.9 MB, or 4.7 MB with pages of 20. The limit on content ancestors changed a page by under 0.02 MB. With a post that links each `revoke_key` before its notice,
which its epochs needed, a year cost 0.72 MB and ten years 4.38 MB.

Lazy and full verdicts were equal in 400 random histories, but **promise 3 failed with honest posts alone.** Bo posts a notice, and Chen's post has it as a parent. A peer without Bo's log holds
the notice back, and shows Chen's post. Calling the unfetched links references did not help: either ancestry stopped being transitive, or promise 4 became vacuous for keys, or every log was an ancestor again.

The review repaired ten other counterexamples, and left the 13 above. Most came from false links and unsigned ancestors, which needed ever more policy: "clean" posts, the allowance and its exemptions.
Other ideas that failed there: numbered segments (a member jumps to the maximum), labels by order or sequence (a thief backdates or forks), and a Merkle map of control posts (an unopened entry can hide the author's revocation).
