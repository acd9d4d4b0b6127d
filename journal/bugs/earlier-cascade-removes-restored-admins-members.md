# earlier_cascade_removes_restored_admins_members

**Found by** a model that tested the fixes of cascades and invites. It is a regression of
[ordered_issuers_escape_cascade](ordered-issuers-escape-cascade.md).

**Symptom.** A cascade had removed an admin, whom the owner granted the role again. Under a second cascade, a thief repeated that grant, and
the admin added a member. The second cascade removed that member.

**Cause.** `list_derived_grants` cached by subject whether someone had been an admin before a derived grant. The answer for the first
cascade's cancelled grant was used for the thief's.

**Fix.** Live admin grants have their own cache entry. Caching only `true` would make the search quadratic in a thief's repeated grants.

**Test.** `a_cascade_spares_the_additions_of_an_admin_who_was_restored_after_an_earlier_cascade`, which failed before the fix.
