# Expected failure: the accomplice has the role admin after the revocation
"""Without `--cascade`, a role that a stolen device grants after its revocation stays in effect.

Steps: the owner's phone is offline, and runs `device revoke` for the stolen laptop. The laptop then grants an
accomplice the role admin, which is saved. The phone connects, and uploads the revocation.
Expected: the grant, which is later than the revocation, has no effect.
Actual: the accomplice stays an admin.
With --control, the command has `--cascade`.
"""

import sys

from command_line import run_tangle
from devices import wait_until_saved
from harness import Network, require, wait_until
from lan import poll_until


def get_accomplice_role() -> str | None:
    members = phone.call("GET", f"/feeds/{feed}/members")["members"]
    return next((member["role"] for member in members if member["identity"] == accomplice.identity), None)


def is_revocation_pending() -> bool:
    return any(warning["code"] == "pending_key_revocation" for warning in phone.get_status()["access_warnings"])


with Network(3) as network:
    phone, accomplice = network.create_person("Owner"), network.create_person("Accomplice")
    feed = phone.create_feed("Garden")
    laptop = network.link_device(phone)
    wait_until(lambda: laptop.get_feed(feed)["role"] == "owner", "setup: the laptop has the feed", 60)
    wait_until_saved(phone, laptop)
    phone.set_online(False)
    run_tangle(phone, "device", "revoke", laptop.key, *["--cascade"] * ("--control" in sys.argv))
    require(is_revocation_pending(), "setup: the phone has signed no revocation")
    laptop.grant_role(feed, [accomplice], "admin")
    post_id = laptop.publish_post(feed, "after the grant", wait_saved=True)
    wait_until_saved(laptop)
    phone.set_online(True)
    wait_until(lambda: post_id in phone.read_post_ids(feed), "setup: the phone has the grant", 60)
    wait_until(lambda: not is_revocation_pending(), "setup: the relays have the revocation", 60)
    wait_until_saved(phone)
    poll_until(lambda: get_accomplice_role() is None, 5)
    role = get_accomplice_role()
    require(role is None, f"the accomplice has the role {role} after the revocation, expected none")
