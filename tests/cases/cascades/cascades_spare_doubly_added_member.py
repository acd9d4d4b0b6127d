# Variants: --devices
"""Two cascades each spare a member because of the other's grant, so the member stays without a warning.

Steps: two admins, both offline, add Carol. The owner removes the first admin with a cascade, and then the second.
Expected: Carol is removed, since nobody but those two added her.
With the bug: both commands succeed and report no added member. Carol stays a writer, and there is no access warning.
--devices uses two stolen devices of the owner, and revokes each with a cascade.
--control lets only the first admin add Carol.
"""

import sys

from harness import Network, require, wait_for_convergence

USES_DEVICES = "--devices" in sys.argv

with Network(3) as network:
    owner, member = network.create_person("Wu"), network.create_person("Carol")
    feed = owner.create_feed("Garden")
    if USES_DEVICES:
        issuers = [network.link_device(owner) for _ in range(2)]
    else:
        issuers = [network.create_person(name) for name in ("Alice", "Bob")]
        owner.add_members(feed, issuers, "admin")
    wait_for_convergence(feed, [owner, *issuers])
    for issuer in issuers:
        issuer.set_online(False)
    for issuer in issuers[:1] if "--control" in sys.argv else issuers:
        issuer.grant_role(feed, [member])
    for issuer in issuers:
        issuer.set_online(True)
        issuer.publish_post(feed, "after the grant", wait_saved=True)
    wait_for_convergence(feed, [owner, *issuers])
    for issuer in issuers:
        if USES_DEVICES:
            print(owner.call("DELETE", f"/devices/{issuer.key}?cascade=true"))
        else:
            print(owner.call("POST", f"/feeds/{feed}/revocations", {"identities": [issuer.identity], "cascade": True}))
    identities = {entry["identity"] for entry in owner.call("GET", f"/feeds/{feed}/members")["members"]}
    require(
        member.identity not in identities,
        "Carol is still a member after a cascade against each of the two who added them; "
        f"warnings: {owner.get_status()['access_warnings']}",
    )
