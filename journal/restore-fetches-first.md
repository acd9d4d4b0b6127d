# A restore fetches before it signs

## The problem

Deletion, restore and undo had 69 of 481 recorded bugs, and 10 open ones. Most had one cause: a device signed a restore first, and looked for
the bytes afterwards. Every later step then had to ask whether the bytes still existed anywhere. That took **content claims** in receipts,
**content queries** between relays, a **restore outbox** for devices that had not signed, and a **release** record for each part of each file.

## The decision

A device fetches the retained copy while the ban still holds, and signs only if it has the text and every file. The restore is the same
35-byte change as before, so the bytes return under the author's own hash, and an admin cannot put other bytes in their place.

| Was | Is |
| --- | --- |
| Claims tell which bytes a relay has | A receipt for a restore covers its message. The signer has that, so it can always be uploaded |
| A relay asks all others whether a copy exists | A home that lacks a requested copy fetches it, and the restore fails if nothing arrives |
| Every uploader tracks the restore | Only its signer does, as for any post |
| Each part is released by its own upload | An entry is withheld or served as a whole. One number for each restored entry survives a rebuild of the index |

`store/content/rule.rs` decides what a store does with its copy, and its test checks every input.

## Rejected: a permanent ban, with the bytes in a new post

This was the first plan. It was designed on paper and not built, for these reasons:

| Obstacle | Why |
| --- | --- |
| It removes no code | Devices of 90e0eba8 go on signing the old restore, and a thief can. So lifting a ban must stay, with its defence against revoked keys. A copy would be a second path beside it |
| Peers of 90e0eba8 would never erase the copy | They link only a text-only edit by the author to a message. They would keep and serve a copy with files, or an admin's, after a second deletion |
| They would show the post as deleted, or as missing for ever | Unless new peers also served the original entry from its copy, which is the present design with a second name for the same bytes |
| An edit that raced the deletion would be lost | It would stay banned after the restore, and only its author could publish it again |

A post format that no released peer reads has none of the first three obstacles.

## Smaller choices

- **Edits are fetched, but not required.** An edit that was deleted before its upload has no copy, and would block its post's restore for
  ever. A home signs for a restore that lacks only edits once no transfer is under way. Edits are requested before their older message.
- **A live signer's first slice is enough.** That key may fetch the rest anyway, so files are not uploaded again. For a revoked signer, refusing
  the supply would leave a home that missed an honest restore without the post for ever, and erasing the stored files would let a thief destroy
  them. So such a home waits until every stored slice has been supplied again.
- **Relays still pass retained copies by offers,** and not on channels, because only an offer carries the remaining period.
- **Relays from before 90e0eba8 are not supported.** Their receipt for a restore does not cover its message, and looks like one that does. A
  mark in new receipts would have left restores unsaved on relays of 90e0eba8, in any feed that lacks a body.

## What it costs

A device that deleted a post erases it at once, so it cannot undo that offline any more. Before, the undo was signed, and the text returned
on the next connection if a copy existed. A restore without any copy takes 5 s to fail, and one with a lost edit waits as long.

## What failed on the way

- A home first asked only its own channels for a copy. With three relays each gateway serves its own devices, so an author's device on another
  relay was never asked, and a case passed or failed with the choice of gateways. Homes now pass a device's request on.
- The first check before signing read only the list of stored parts. A restore could then be signed with a damaged copy, so the parts are read.
- Rendering the post before its edit of version 0.1 had arrived left a stale outcome in the view's cache. The old wait after signing had hidden that.

## What an independent test found

By a model that had not written the change. Restores of large files through another gateway, an undo of 1,500 deletions, and the loss of two homes
after a restore all worked. These did not:

| Finding | Cause | Now |
| --- | --- | --- |
| A device that was killed during a fetch downloaded the rest, and kept the deleted post for 7 days | The demand was stored, and the request was not | A stored value marks the request, and the next start cancels it |
| The web page never ended a retention in a feed without unread posts | It moved the read marker only past other people's posts | It also sets the marker after showing an own erased post |
| A restore overrode a deletion that was repeated during its fetch | That repetition signs nothing, so nothing voided the request | It cancels the request |
| The restore of a text took 23 s beside that of a file | Progress was counted by feed | It is counted by post |
| A restore that was signed without its text left the outbox while two homes retained that, and repeating it failed | A home fetched only what was still banned, and signed for headers at once | It fetches whatever is withheld, and signs for a restore's headers after 5 s |

The tests of the last row had been rewritten for restores that fetch first, although devices of 90e0eba8 still sign the other kind. So had the
test of [earlier_releases_restore_saves_partial_file](bugs/earlier-releases-restore-saves-partial-file.md), for which the message's own device
tracks the restore again, since a receipt for the message can date from the ban.
