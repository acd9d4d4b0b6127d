# `feed restore` refuses a grant that lapsed in the successor

**Found by** a model that attacked the fixes of converted feeds.

**Symptom.** The warning named a member whom the command did not offer. The first fix of converted feeds had caused that.

**Cause.** The merged list skipped the successor's entry because its revocation was a copy, and the predecessor's because of
another `revoke`: a demotion, or the removal by a cascade that had run before the copy.

**Fix.** That of [restore-omits-lapsed-predecessor-grant.md](restore-omits-lapsed-predecessor-grant.md). With that alone, the
cascade's variant still failed in 5 of 6 runs. A cascade's removal now hides no entry of the predecessor.

**Test.** `tests/cases/conversion/restore_refuses_lapsed_successor_grant.py`.

**Cost.** None measured.
