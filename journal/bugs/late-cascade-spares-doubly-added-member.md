# late_cascade_spares_doubly_added_member

**Found by** a model that tested the fixes of cascades.

**Promise.** AUTH-6: `--cascade` covers what the subject added.

**How it showed.** Two stolen devices add Carol, one after the other. The owner's offline phone revokes the first with a cascade,
connects, and revokes the second with a cascade. The second command succeeds with no added member, and Carol stays a writer.
The status does have a `suspect_members` warning. 3 of 3 runs at 9816672. The control passes, and so do ac5fa33 and 7edd28b,
so it is a regression. It takes two issuers, where the journal's "What remains" names three.

**Cause.** A continued cascade spares a member for any independent grant, also a later one (`continuation.is_some() ||
had_role(other)`, crates/tangle-core/src/graph/reports.rs:133). The second cascade then spares her for the first grant, because
`is_independent_of` (line 146) accepts a preceding grant without a live issuer.

**Fix.** An earlier grant by a revoked issuer spares a member only from a continued cascade.

**Test.** `tests/cases/cascades/late_cascade_spares_doubly_added_member.py`.

**Cost.** As in 7edd28b, the command removes a member whom a retired device added and the subject granted again.
[cascade_removes_retired_devices_members](cascade-removes-retired-devices-members.md) has since ended that.
