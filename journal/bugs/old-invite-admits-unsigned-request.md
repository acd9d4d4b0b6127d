# old_invite_admits_unsigned_request

**Found by** a model that reviewed the fix of [upgrade_ignores_pending_join](upgrade-ignores-pending-join.md). It is still open.

**Symptom.** A holder of a code from version 0.1 gets the role for an identity whose keys they lack, or whose key of theirs is revoked.

**It breaks a promise.** The documents of 7edd28b let a holder request a role only for their own identity, and refuse revoked keys and app
keys. That fix weakened the first statement. None of the five promises is affected: an admin signs the grant, the invite's uses, expiry and
removals apply, and only the named person's live keys get access.

**Cause.** No device signs a request of version 0.1, and the issuing device answers those again.

**Why it was not fixed.** A forged request and an honest one that waits during the upgrade have the same bytes, since the code and the public
identity log determine them. So the device admits both or neither. Admitting neither leaves the honest request unanswered until its sender has
upgraded, by when the invite may have expired. That happens in plain use, while a forger could as well spend the uses on new identities.

**Rejected.** Taking only the requests from before the upgrade. A mailbox reports neither when a message arrived nor that it has sent all,
so a timeout would have to guess, and would drop honest requests after a slow start.

**Test.** The Rust test of this name is an expected failure. `a_new_invite_admits_no_unsigned_request` shows that later codes are not affected.
The bug ends when the last such code expires.
