# A home calls its copy current by a vote that its partner would not give

**Found by** the exhaustive search of the relay's tests, once substitutes copied fast enough to become complete between two stops.

**Symptom.** Two homes restart in old views, and connect before either has the present one. The one in the older view calls its copy current, although
two other stores have saved posts since. Devices' reads wait for real votes, and were right. The checks of keys use the prediction, so one could have missed a revocation until the next view arrived.

**Cause.** `evaluate_readiness` predicts a partner's vote in the lower of the two views. The partner's later view may have ended the interval, and so
fenced the copy by which other stores became complete.

**Fix.** `is_copy_current` is false until the local relay has the view with which each acting relay connected. Our first fix waited for every later view too.
Two tests showed that each change of the fleet then interrupted currentness.

**Test.** `search::a_home_whose_partner_has_a_later_view_is_not_current`.

**Cost.** Until a returning relay has learned those views, a key is checked by the filter of revoked keys, as while a home catches up.
