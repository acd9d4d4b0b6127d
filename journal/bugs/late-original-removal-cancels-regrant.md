# late_original_removal_cancels_regrant

**Found by** a model that tested the fix of [revocation_waits_behind_quota](revocation-waits-behind-quota.md).

**Symptom.** In a feed of over 8 MiB, a removal's copy arrived ahead of the owner's backlog, and an admin granted the role again.
The original then removed the member a second time.

**Cause.** The original is concurrent with a grant that follows only the copy, and cancels it by R2.

**Fix.** A `revoke` gets a copy only where a quota can hold the original up: with 8 MiB in the identity log, or 512 MiB in the feed.

**Cost.** In a smaller feed, a removal waits for the upload of its past, and for the quota if several feeds together exceed it.

**Test.** `tests/cases/keys/late_original_removal_cancels_regrant.py`, which its finder saw fail before the fix.

Above those sizes the cause remained: [delayed_removal_cancels_grant_after_copy](delayed-removal-cancels-grant-after-copy.md).

## The time of a removal behind a flood

`a_removal_passes_a_flood_in_the_past_of_its_subjects_post` took 8 to 8.5 s of its 10. One second was the retry timer, for which a replacement copy waited
although it could not be refused in a loop. It now goes at once, and arrives after 7.3 s. A trace in steps of 100 ms shows the link full for all of that time:
the first copy's past and the ordinary uploads run until their quotas refuse them.
