# restore_omits_regranted_member

**Found by** the model that found [cascade_hides_regranted_members](cascade-hides-regranted-members.md).

Each row is a test in `tests/device/invites/cascade_records.rs`.

| Test | Symptom | Cause |
| --- | --- | --- |
| `restore_omits_regranted_member` | A thief removes a member and grants them again. After the cascade, `feed restore` does not offer their earlier role | In the feed, a cascade's removal looks like a deliberate one |
| `repeated_cascade_omits_former_members` | A repeated cascade does not report those whom a removed accomplice had removed | The report goes by the live additions |
| `restore_fails_in_unfollowed_feed` | `feed restore` fails in a feed that the thief has unfollowed | Only removals are allowed in unfollowed feeds |

## A failed attempt

Commit d5130823 counted a removal as the cascade's if it followed the thief's grant, and its signer's cascade record was not later. It
attributed each post to the thief by its proofs, also for the report. It allowed listing and restoring in unfollowed feeds.

A model that tested the change found four regressions. Offering a banned person and reporting a false success are worse than an omission,
so the commit was undone. Each name is a script in `tests/cases` that passes since then.

| Regression | Symptom | Cause |
| --- | --- | --- |
| `restore_offers_invited_accomplice` | The removed accomplice is offered, as granted by the owner's device | The filter ignored the proofs of the invite that a grant answers |
| `restore_offers_live_admins_removal` | A person whom an honest admin removed is offered | An admin's proof is the owner's newest grant, which the thief can repeat |
| `restore_offers_member_removed_after_cascade` | A person whom the owner removed by name after the cascade is offered | Any later removal by the cascade's key counted as the cascade's |
| `restore_all_skips_stale_feed` | `--all` prints "No role has lapsed." in an unfollowed feed where one has | The command ended at the empty list of the local copy, before the request that syncs |

The attempt also had two gaps, whose causes were found by reading:

- `fast_clock_hides_regranted_member`: a clock correction between an offline cascade and its removal dated the removal before the record.
- `repeated_cascades_hide_regranted_member`: the cascades of two devices each removed the member, and the search skipped only one removal.

## Fix

[A removal names its cascade](../cascades.md), and the report is a part of the restore list. The API syncs an unfollowed feed before it lists
or restores. The four scripts above still pass; `restore_all_skips_stale_feed` now requires the restoration instead of an error.
