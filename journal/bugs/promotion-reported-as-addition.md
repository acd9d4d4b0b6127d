# promotion_reported_as_addition

**Found by** a model that used the page as a new user would.

**Symptom.** A writer whom a thief had promoted was listed as added, and one click removed him.

**Cause.** The report lists grants, and the page called each an addition.

**Fix.** The row says "added or promoted", with the role. Revoke asks first, and points to Members for a former member.
The API does not tell the two apart.

**Test.** "the report of an offline revocation" in `tests/clients/theft.test.js`.
