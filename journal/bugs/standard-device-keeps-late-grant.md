# standard_device_keeps_late_grant (open)

**Found by** a model that read the code of cancelled joins.

**Symptom.** A `standard` device leaves with a pending request, which an admin then grants. The person keeps the role. The device also repeated the
refused removal in each flush, and never deleted the feed.

**Cause.** Post format 1 requires a `manage` key to give up a role, and its verdicts cannot change.

**Partial fix.** The device logs the role once, and ends its check.

**Not tried.** A `manage` device could sign the removal, but the feed list does not record a cancelled request, so that needs a new record.

**Tests.** The Rust test of this name is an expected failure.
`a_standard_device_stops_checking_a_left_feed_whose_role_it_cannot_give_up` failed before the partial fix.
