# cancelled_join_uses_up_invite

**Found by** a model that tested the clients, as a part of [cancelled_join_is_granted](bug-cancelled-join-is-granted.md).

**Symptom.** A request that `feed leave` had cancelled was granted, and took the invite's only use.

**Cause.** The request stayed in the mailbox, and nothing told the admins.

**Fix.** The device stores a cancellation, which the request's reply key signs, and sends it wherever a request would go until the invite
expires. Admins' devices remove the requests with that key unanswered. They leave the cancellation in the mailbox, so that each of them
gets it. Repeating a pending join keeps its reply key, because the first request would otherwise escape.

**Cost.** One message every ten minutes until the expiry. Following the feed again no longer revives the request; joining again makes a
new one. A cancellation that comes after the grant, or that an admin's device of the earlier release discards, saves no use.

**Tests.** `a_cancelled_request_takes_no_use_after_a_repetition_and_a_restart`, which failed before the fix, and
`tests/cases/cancelled_join_uses_up_invite.py`. The two tests of a cancelled request that is granted now cancel offline, so that the grant
still comes first. Their assertions are unchanged.

## Still open: late_grant_outlasts_cancelled_join

A device gives up such a grant only until the invite expires. If the admin uploads it later, the role stays, and the Rust test of that name
is an expected failure. Syncing every such feed for ever would end it, and would keep a left feed on the disk for ever.
