# approval_grants_unlisted_admin_role

**Found by** a model that tested the clients.

**Symptom.** An admin listed a request for `reader` and approved the person, who had meanwhile asked for `admin` too,
and got that.

**Cause.** A decision named only the person.

**Fix.** A decision can name the role, and the page always does. Without one, an approval is for the lowest role of the
feed's open invites that need approvals. Refusing only while both requests wait would not do: the person can cancel the
first.

**Test.** `tests/cases/community/approval_grants_unlisted_admin_role.py`, and
`an_approval_without_a_role_does_not_grant_the_higher_role_of_a_replaced_request`.

**Cost.** In a feed with such invites for several roles, approving a higher one needs `--role`.
