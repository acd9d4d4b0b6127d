# admin_without_keys_leaves_join_pending

**Found by** the simulator, seeds 12018966 and 12037701 at 31b5169, and later 13016528 and 14002866.

**Symptom.** A request to join stayed pending although an admin's device was online.

**Cause.** No admin's device had the invite's keys. The issuer had lost its disk between the uploads of the announcement and of the envelopes, or a
device without the keys had promoted the only remaining admin.

**Wrong guess.** In 12018966 the issuer's role was revoked concurrently, but no device ignored the envelopes for that reason.

**Fix.** Such a device [replies to a probe](../invite-reservations.md#an-admin-who-cannot-decide), and the join reports `invite_unavailable`. The
request stays valid.

**Test.** `an_admin_without_the_keys_says_so_and_the_request_stays_valid`, the former expected failure.
