# partitioned_admins_exceed_invite

**Found by** a model that reviewed or tested the documented limits. It is narrowed, and still open.

**Symptom.** Two admins who cannot reach each other both admit an invite's last use. Both newcomers stayed.

**The first argument failed.** It said that undoing a grant would change verdicts. An independent check pointed out that an ordinary
`revoke` changes none, and that one answerer for each use would keep the count.

**What narrows it.** The device that signed the later grant, in display order, now revokes it once it has both and is current.

| Choice | Reason |
| --- | --- |
| Only that signer revokes | A second device's `revoke` could cancel a new grant that followed the first |
| A concurrent use counts only while it is live | An admin who has removed the other newcomer would otherwise lose both |
| Its signer must be live, and able to remove the person | A backdated grant would otherwise give a revoked key or a junior admin that right |
| A device checks only the invites that it has answered since its upgrade | The earlier release promised that its excess members stay |

**Why the first admission remains.** This is a conflict of two documented promises, and not an impossibility under the five. One is that a
request gets its role or a reason while any admin's device runs. Admin A, who hears nothing of admin B, receives the same bytes whether B is
off or is admitting someone else. If B is off, the invite is unused and no reason is true, so A must admit. The same holds for B. One answerer
for each use avoids that only by breaking this promise, which `the_issuers_other_device_and_another_admin_each_answer` checks. Version 0.1
worked that way, and its requests waited for one device ([shared invites](../shared-invites.md)). A quorum of relays would break
`an_invite_works_without_any_relay`. The argument covers a withdrawal that A lacks too.

**Not attempted.** A grant that is concurrent with a withdrawal stays, since it may be the earlier of the two. A former admin can still refuse
requests, and a request stays pending until the expiry if its issuer lost the invite before uploading it.

**Cost.** A person who was told that they joined can be removed, and earlier invites then refuse them. They keep what they have read, and
their posts stay.

**Tests.** `crates/tangle-device/tests/device/invites/excess_uses.rs`, whose first test failed before the change. It replaces a test which
asserted that both stay. `tests/cases/joins/partitioned_admins_exceed_invite.py` remains an expected failure. It now counts the admissions, because
counting the members would race with the removal.
