# admin_without_keys_leaves_join_pending

**Found by** the simulator, seeds 12018966 and 12037701 at 31b5169.

**Symptom.** A request to join stayed pending although an admin's device was online.

**Cause.** No admin's device had the invite's keys.

- In 12018966, the issuer lost its disk after the announcement had reached the other devices, and before the envelopes had. Reads had
  delayed their signing by up to 90 ms.
- In 12037701, the issuer lost its disk and the other admin left. A dishonest grant, which shares no keys, then promoted a reader.

**Wrong guess.** In 12018966 the issuer's role was revoked concurrently, but no device ignored the envelopes for that reason.

**Open.** No fix was tried. A device without the keys can neither read a request nor sign an answer, so a fix needs another invite format.

**Test.** `admin_without_keys_leaves_join_pending` is an expected failure.
