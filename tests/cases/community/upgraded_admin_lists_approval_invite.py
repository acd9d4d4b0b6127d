# Requires: TANGLE_PREVIOUS_BINARY
"""An admin's device has the invites that need an approval once it is upgraded.

Steps: the owner issues two such invites and withdraws one, which an admin's device of the previous release downloads.
The admin upgrades, and a newcomer asks to join.
Expected: the admin lists both invites with their states, and its approval admits the newcomer.
"""

from harness import Network, wait_for_convergence, wait_until
from releases import use_previous_release

with Network(3) as network:
    with use_previous_release():
        admin = network.create_person("Admin")
    owner, newcomer = network.create_person("Owner"), network.create_person("Newcomer")
    feed = owner.create_feed("Garden")
    owner.add_members(feed, [admin], "admin")
    path = f"/feeds/{feed}"
    invite, withdrawn_invite = (owner.call("POST", f"{path}/invites", {"needs_approval": True}) for _ in range(2))
    owner.call("DELETE", f"{path}/invites/{withdrawn_invite['id']}")
    owner.publish_post(feed, "Welcome", wait_saved=True)
    wait_for_convergence(feed, [owner, admin], 30)
    admin.kill()
    admin.start()
    expected_states = {invite["id"]: "open", withdrawn_invite["id"]: "withdrawn"}
    wait_until(
        lambda: (
            {entry["id"]: entry["state"] for entry in admin.call("GET", f"{path}/invites")["invites"]}
            == expected_states
        ),
        "the upgraded admin lists the invites",
    )
    newcomer.call("POST", "/joins", {"ticket": invite["ticket"]})
    wait_until(lambda: bool(admin.call("GET", f"{path}/join-requests")["requests"]), "the admin has the request", 30)
    admin.call("POST", f"{path}/join-decisions", {"identities": [newcomer.identity], "is_approved": True})
    wait_until(lambda: newcomer.call("GET", "/joins")["joins"][0]["state"] == "joined", "the newcomer joins", 30)
