# A member who leaves a converted feed counts as removed

**Found by** a model that tested conversions on real processes.

**Symptom.** An invite from before the conversion was refused with `invite_predates_removal`.

**Cause.** The owner's device copied the departure to the predecessor before the member's own arrived there, and a `revoke` by
another person excludes.

**Fix.** A departure is signed in both tangles at once. A copy of one has the control field 8, and excludes nobody.

**Test.** `tests/cases/conversion/leaver_of_converted_feed_counts_as_removed.py`.

**Cost.** 33 bytes in such a copy. Copies that earlier releases signed still exclude.
