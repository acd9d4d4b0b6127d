# `feed restore` omits a grant that lapsed with a copied removal

**Found by** a model that attacked the fixes of converted feeds.

**Symptom.** The warning named a member whom the command did not offer.

**Cause.** The merged list of both tangles skipped every lapse by a copied revocation, also by that of the grant's issuer.

**Fix.** It skips only the copy of the member's own removal.

**Test.** `tests/cases/conversion/restore_omits_lapsed_predecessor_grant.py`.

**Cost.** None measured.
