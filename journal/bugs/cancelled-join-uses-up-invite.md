# cancelled_join_uses_up_invite

**Found by** a model that tested the clients, as a part of [cancelled_join_is_granted](cancelled-join-is-granted.md).

**Symptom.** A request that `feed leave` had cancelled was granted, and took the invite's only use.

**Cause.** The request stayed in the mailbox, and nothing told the admins.

**Fix.** The device stores a cancellation, which the request's reply key signs, and sends it wherever a request would go until the invite
expires. Admins' devices remove the requests with that key unanswered. They leave the cancellation in the mailbox, so that each of them
gets it. Repeating a pending join keeps its reply key, because the first request would otherwise escape.

**Cost.** One message every ten minutes until the expiry. Following the feed again no longer revives the request; joining again makes a
new one. A cancellation that comes after the grant, or that an admin's device of the earlier release discards, saves no use.

**Tests.** `a_cancelled_request_takes_no_use_after_a_repetition_and_a_restart`, which failed before the fix, and
`tests/cases/joins/cancelled_join_uses_up_invite.py`. The two tests of a cancelled request that is granted now cancel offline, so that the grant
still comes first. Their assertions are unchanged.

## late_grant_outlasts_cancelled_join

A device gave up such a grant only until the invite expired, and an admin can upload it later. It now goes on syncing a left feed of which it has no
posts, as for a newcomer to a members-only feed. That costs one idle channel for each such feed, until it is followed again.
`a_newcomer_who_left_gives_up_a_grant_that_arrives_after_the_expiry` is the former expected failure.

A public feed, or a former member's, would stay on the disk for ever in that way. For those the device watches the request's reply mailbox, where
the admin [reports a late grant](../join-intents.md). `a_person_who_left_a_public_feed_deletes_it_and_gives_up_a_grant_that_arrives_after_the_expiry` checks that.

## late_grant_outlasts_absent_leaver

**Open.** The admin repeats that report for a week, and the relays keep it for two more. A person whose `manage` devices are offline for all that time
keeps the role, and an admin's device of 90e0eba8 sends no report. A device could fetch the feed once more after such an absence. That would cover the
first case, at the cost of downloading a feed that the person has left.
