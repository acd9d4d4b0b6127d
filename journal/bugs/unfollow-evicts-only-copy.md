# unfollow_evicts_only_copy

**Found by** two models, which tested situations from public bug reports, and texts and keys.

**Symptom.** A member had a post by a direct sync, and its author was lost. When the member unfollowed or left the feed
before it reached a relay, the text was evicted. Only the header was uploaded.

**Cause.** The eviction of an unfollowed feed checked nothing. The budget waited for a delivered channel, but a home
leaves some posts out of an upload without a refusal, so that proved too little as well.

**Fix.** Every eviction step first asks the homes for receipts (`node/audit/query.rs`). Two receipts that cover the past
of each head confirm the whole log. Otherwise the step evicts only the entries with two receipts of their own, after one
upload of what the homes lack.

**Rejected.** Opening a channel for every unfollow would download the feed that the user wants to stop.

**Cost.** An offline device frees no space, and neither does one that reaches only one of several relays. An eviction
starts one round trip later, and takes one for each 256 entries of a feed in which the homes lack a body. Entries that
stay unconfirmed after the upload are skipped until the budget is set or the feed is unfollowed again.

**Test.** `tests/cases/storage/unfollow_evicts_only_copy.py`, also with `--unfollow`, and
`a_text_that_no_relay_has_survives_an_unfollow_and_a_leave_until_it_is_uploaded`.
