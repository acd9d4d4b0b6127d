# cascade_hides_regranted_members

**Found by** a model that tested the fixes of revocations and invites, with real processes.

**Symptom.** A thief removed a writer, and granted them `reader`. The cascade removed them, and neither `former_members` nor `feed restore`
named them.

**Cause.** The cascade's own removal counted as another author's decision on the role.

**Fix.** The report skips that removal, unless the member's first grant is the thief's too.

**Test.** `a_cascade_reports_the_former_role_of_a_member_whom_the_thief_removed_and_granted_again`, which failed before the fix.

## Still open: restore_omits_regranted_member

`feed restore` goes by the feed alone, where a cascade's removal looks like a deliberate one. The Rust test of this name is an expected
failure.

Three smaller gaps have no test. A repeated cascade omits those whom a removed accomplice had removed. After a plain revocation, `feed
restore --list` omits those whom the remaining accomplice removed. That command also fails if the thief has unfollowed the feed.
