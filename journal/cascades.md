# Cascades that name their causes

## The problem

Cascades had 31 recorded bugs, 10 of them open, and each fix of the last ten caused another. All had one cause: no post said why it existed.
A cascade's removal looked like a deliberate one, a retirement like a theft, and only one device knew that a cascade was in force. Four pieces
of code inferred those facts, each differently: the command's report, the continuation, the report of former members and the restore list.
[restore_omits_regranted_member](bugs/restore-omits-regranted-member.md) and [thief_retires_cascade_signer](bugs/thief-retires-cascade-signer.md)
have the failed inferences.

## The design

Every cascade has a record in the identity log, and its removals name that record in their bodies. Validity ignores bodies, so no verdict changes
and older peers accept the posts. `Graph::plan_cascades` derives all four results from the feed, the identity log and the records. It has no
"examined so far" index: a post's origin depends only on its causal past.

| Question | Options | Choice |
| --- | --- | --- |
| Where does a cascade against admins live? | In its `revoke`; in the feed list; in the identity log | The identity log. Other admins cannot read the feed list. An endorsement of feed posts would need every feed to be current at each revocation. The record names no feed, and the `revoke` names the record |
| Does the record precede the revocation? | After it, as before; before it | Before. Whoever has the revocation then knows that it is a cascade, and a notice without the record marks a plain revocation |
| Which records of revoked signers count? | Infer it from the revoker; a chain of endorsements; one list by a live key | One list by a live key. Inference failed in both directions, and a chain passes through keys that may be stolen later |
| What happens to a record that nobody endorses? | Ignore it; obey it; warn | Warn. A forged record and an honest one whose endorser was stolen are the same posts |
| Who signs a late removal? | Only the first device; all at once; the others after 2 to 6 s and a sync | The last. Until revocations name grants, a duplicate removal can cancel a later grant |

The stored index had kept a cascade from resuming after a promotion or an admin's departure. Three rules on the causal past replace it: the search
stops at an admin with a senior grant, a cascade ends where its author's admin grants all follow it, and another grant justifies an admin's post if it
was live in that post's past.

## Wrong guesses

- **Every device may act on every record of a live signer,** since that key could remove the members itself. But a thief can name a retired phone
  that once added all other devices, and those would then remove their own members as they add them. So a record covers only revoked keys, and other
  devices skip what a plain revocation's notice had accepted.
- **The restore list was already the same on all devices.** The property test failed at seed 11: among concurrent grants, the list chose the one
  that had arrived last. It now goes by the display order.

## Checks

`tests/core/authorization/cascades.rs` draws 150 thefts in three partitions, with invites and forged records. It requires that no role remains
without a chain of honest grants, that no direct honest grant is lost, that a second round has nothing to do, that `--all` offers only honest roles,
and that neither the order of arrival nor a thief's records change the result.

## The wait for a confirmation

A revocation waited 10 s for all feeds. It now counts the feeds that still need a sync, a notice, an upload or a receipt, and each new minimum
restarts the 10 s. Bytes sent would not do, since a thief can cause traffic without end. That passed with 400 feeds at 20 kB/s, and still failed with 1,000 at 50 kB/s, on the virtual network:

| Change, each on top of the earlier ones | 1,000 feeds | 3,000 feeds, with a cascade |
| --- | --- | --- |
| Progress by receipts alone | Unconfirmed after 15 s | Unconfirmed after 10 s |
| An acknowledged upload is progress, also a small one among many. A revocation's requests follow its upload | Confirmed after 70 s | Unconfirmed after 15 s |
| The outbox paces its requests above 256 tangles. It had repeated 64 bytes for each tangle every second, which exceeded the link | Confirmed after 44 s | Unconfirmed after 32 s |
| The awaited posts grow with the backlog | Confirmed after 23 s | Confirmed after 71 s |

The last cause was the gateway's stall timer. It awaits the posts that were unsaved at one moment, so that later posts cannot hide a stall. That moment came
just before the notices, so it awaited one post, which then queued among thousands. The device replaced a working gateway after 5 s and again after 17 s,
and each time synced every feed again. Now the awaited set takes in the backlog whenever that has grown by 32 tangles.

Killing the gateway after 16 s, with 500 feeds, showed two more causes. At 10 kB/s, the retries of 256 revocations exceeded the link, so they now shrink to 32 while
the send queue is full. At 5 kB/s, a new connection's syncs took over 10 s and set no new minimum. They now count, once for each connection that had advanced.

## What a tester forged

| Forgery | Effect | Fix |
| --- | --- | --- |
| A record against a live key, or against the retired key that added it | A plain revocation of the thief endorsed it. Retiring that live key later removed all members that it had ever added | A record is endorsed only if all keys that it covers are revoked |
| An empty record, and after its endorsement a backdated removal of an admin that names it | The owner's own device removed that admin's members | Such a removal counts only in the past of the key's notice. Otherwise the status warns |
| An admin's removals that name a record of that admin | `feed restore` offered nobody after the admin's removal, even for backdated posts | A cascade's removal stands only while its author is an admin |
| A live stolen key's cascade against an admin, which it leaves to the other devices | They signed the removals, so the key's revocation did not report them, and a plain one did not offer them | A cascade's removal counts as one by the record's signer |

All four trusted a name in a body for longer than its signer. `tests/device/invites/forged_cascades.rs` has the tests, which failed before the fixes. A flood of 300 records,
a recovery after a cascade, and an owner's grant during a takeover broke nothing.
