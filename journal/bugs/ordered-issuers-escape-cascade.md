# ordered_issuers_escape_cascade

**Found by** a model that read the fixes of cascades. Both variants were then reproduced on the virtual network.

**Symptoms.** An offline phone ran cascades against an admin and a stolen laptop. A person joined with that admin's invite, and an
accomplice of the laptop granted the role again. The person stayed. Likewise, a member whom the laptop promoted after the cascade
stayed an admin.

**Cause.** The device continued each cascade by itself, so each took the other's grant for an independent one. And an independent
grant of any role spared a member's whole role.

**Fix.** One search continues all of the device's cascades, and no grant that it reaches is independent. A promoted member gets a `revoke`
that keeps the role of their other grants.

**Rejected.** An ordinary demotion also signs a grant. That would make the revoker the member's issuer, and could hide the member from a
later cascade against the real one.

**Cost.** A retired device's honest late promotion is reverted too, as its late additions are. The command's report does not list a
reverted promotion. The command still removes a member whose promotion it already has.

**Tests.** `a_late_grant_under_one_cascade_spares_no_member_from_another` and
`a_cascade_reverts_a_late_promotion_unless_a_live_admin_has_repeated_it`. Both failed before the fix.
