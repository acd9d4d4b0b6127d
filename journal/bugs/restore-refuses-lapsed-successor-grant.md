# `feed restore` refuses a grant that lapsed in the successor

**Found by** a model that attacked the fixes of converted feeds.

**Symptom.** The warning named a member whom the command did not offer. The first fix of converted feeds had caused that.

**Cause.** The merged list skipped the successor's entry because its revocation was a copy, and the predecessor's because of an
earlier `revoke`.

**Fix.** That of [restore-omits-lapsed-predecessor-grant.md](restore-omits-lapsed-predecessor-grant.md).

**Test.** `tests/cases/conversion/restore_refuses_lapsed_successor_grant.py`.

**Cost.** None measured.
