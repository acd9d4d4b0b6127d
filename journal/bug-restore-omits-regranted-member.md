# restore_omits_regranted_member

**Found by** the model that found [cascade_hides_regranted_members](bug-cascade-hides-regranted-members.md).

| Symptom | Cause | Fix |
| --- | --- | --- |
| A thief removes a member and grants them again. After the cascade, `feed restore` does not offer their earlier role | In the feed, a cascade's removal looks like a deliberate one | A removal counts as the cascade's if it follows the thief's grant, and its signer's cascade record is not later. The role is offered as `removed_earlier`, so only by name |
| A repeated cascade does not report those whom a removed accomplice had removed | The report went by the live additions | It goes by the proofs of each removal |
| `feed restore` fails in a feed that the thief has unfollowed | Only removals were allowed in unfollowed feeds | Listing and restoring are too. A restore first syncs the feed |

**Limits.** A cascade against an admin has no record, so it is not covered. The list of an unfollowed feed is that of the device's copy.

**Tests.** `tests/device/invites/cascade_records.rs` has one for each row, which failed before the fix, and one for deliberate removals.
`a_cascade_spares_a_member_whom_its_subject_only_demoted` had asserted the first omission, and now expects that member too.
