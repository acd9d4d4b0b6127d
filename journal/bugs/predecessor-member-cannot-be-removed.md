# Nobody can remove a member whose grant is only in the predecessor

**Found by** a model that tested conversions on real processes.

**Symptom.** `feed revoke`, which the warning names, failed with "has never had a role in this feed".

**Cause.** The command named only the successor.

**Fix.** `remove_members` takes the feed's tangles, and names each subject wherever it has had a grant.

**Test.** `tests/cases/conversion/predecessor_member_cannot_be_removed.py`.

**Cost.** None measured.
