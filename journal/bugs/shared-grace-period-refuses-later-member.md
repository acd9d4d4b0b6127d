# shared_grace_period_refuses_later_member

**Found by** a model that tested admission on real processes.

**Symptom.** A removed member's tablet that had never posted in the feed was refused at its first upload, because
another person's tablet had uploaded late posts there long before.

**Cause.** Keys that a revocation does not know share a period, and the home named it by the tangle alone.

**Fix.** Each revocation has its own shared period. Of a key's and a role's revocation the earlier one in the log
counts, so a thief cannot get new periods by revoking accomplices. An uploader whose lapsed grant is in the same chunk
uses that period too.

**Rejected.** A shared period for each identity would let a revoked admin grant one accomplice after another, each with
a new period.

**Cost.** The shared period that an earlier release stored is ignored, so an upgrade gives unknown keys one more. A
lapsed member whose grant is not in the first chunk with a revoked key's post is refused.

**Test.** `tests/cases/keys/shared_grace_period_refuses_later_member.py`.
