# approve_counts_refused_request

**Found by** a model that tested the previous fixes.

**Symptom.** `feed approve` reported two approvals for an invite with one use.

**Cause.** An approval did not look at the invite's uses.

**Fix.** It fails with `too_few_invite_uses`, and changes nothing, if the selected people exceed the unspent uses. An approval
that waits for a use, as on an offline device, can still lose that use to another.

**Test.** The case of this name.
