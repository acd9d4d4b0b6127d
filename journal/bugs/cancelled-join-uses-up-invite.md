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

**Symptom.** The admin repeats that report for a week, and the relays keep it for two more. A person whose `manage` devices were offline for all that
time kept the role, and an admin's device of 90e0eba8 sends no report.

**Cause.** The only evidence was a message that expires, although the grant itself stays at the homes.

**Fix.** The device asks the homes for its identity's live grants, on each connection and then at doubling intervals of up to ten minutes. A grant that
it has not checked starts one sync. That needs nothing from the admin, so the part with 90e0eba8 was not forced. The report stays, because it
is immediate and passes relays of 90e0eba8.

| Rejected | Objection |
| --- | --- |
| Fetch the feed again after a long absence | It downloads a feed that the person has left, and misses an admin of 90e0eba8 |
| An answer with only the role | A grant by name keeps the role, so each answer would start another download |

**Cost.** One message of 35 bytes for each such feed and interval, and one lookup at each home.

**Tests.** The Rust test of this name, which was the expected failure, and `a_grant_by_name_in_a_left_and_deleted_feed_stays_and_is_downloaded_once`.
