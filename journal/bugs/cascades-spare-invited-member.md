# cascades_spare_invited_member

**Found by** a model that tested the fixes of cascades.

**Promise.** AUTH-6: `--cascade` covers what the subject added. A member counts as added by the issuer of their invite (docs/specification/authorization.md).

**How it showed.** Carol joins with Alice's invite, which the owner's device answers. Bob adds her concurrently. The owner removes
Alice and then Bob, each with a cascade. Both succeed with no added member, Carol stays a writer, and there is no warning.
3 of 3 runs at 9816672. The control passes, and so do ac5fa33 and 7edd28b, so it is a regression.

**Cause.** `is_independent_of` (crates/tangle-core/src/graph/reports.rs:142) checks only the proofs of the grant's signer, here the
owner. `list_derived_grants` also attributes a grant to its invite's proofs, but the liveness check ignores those.

**Fix.** A grant is independent only if the issuer of its invite is live too.

**Test.** `tests/cases/cascades/cascades_spare_invited_member.py`.

**Cost.** A cascade removes a member whom its subject granted again, if their invite came from a retired device or admin.
