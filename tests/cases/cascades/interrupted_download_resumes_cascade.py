# Requires: root
"""A stored cascade acts on a partly downloaded feed once the connection drops, and removes a member of the owner's.

Steps: Wu, an admin, revokes a laptop with `--cascade` while the phone is offline. The laptop adds Carol. The owner
publishes 20,000 posts, removes Carol, and grants her the role again. Wu's phone connects over a link of 5 Mbit/s, which
fails for 15 s in mid-download.
Expected: Carol stays, since her only live grant is the owner's.
With the bug: the phone signs a removal during the outage, which beats the owner's concurrent grant.
--control leaves out the outage.
"""

import sys
import time

from devices import list_member_names
from harness import Device, Network, require, wait_for_convergence, wait_until
from link import RELAY_HOST, Link

POST_COUNT = 20_000


def wait_until_saved(device: Device) -> None:
    def is_saved() -> bool:
        status = device.get_status()
        return status["is_current"] and status["unsaved_count"] == 0

    wait_until(is_saved, "the device is current and has no unsaved post", 90)


def main() -> None:
    link = Link()
    with Network(3, RELAY_HOST) as network:
        owner, member = network.create_person("Owner"), network.create_person("Carol")
        with link.enter_device_namespace():
            phone = network.create_person("Wu")
            contact = phone.get_status()["contact"]
            ticket = phone.call("POST", "/devices/invites", {"level": "standard"})["ticket"]
        laptop, feed = network.start_device("--link", ticket), owner.create_feed("Garden")
        owner.call("POST", f"/feeds/{feed}/grants", {"identities": [contact], "role": "admin"})
        laptop.follow_feed(feed)
        wait_for_convergence(feed, [owner, laptop])
        with link.enter_device_namespace():
            wait_until(lambda: phone.get_feed(feed)["role"] == "admin", "the phone has the role admin")
            phone.set_online(False)
            phone.call("DELETE", f"/devices/{laptop.key}?cascade=true")
        laptop.add_members(feed, [member])
        wait_until(lambda: "Carol" in list_member_names(owner, feed), "the owner has the laptop's grant")
        owner.publish_backlog(feed, POST_COUNT)
        owner.call("POST", f"/feeds/{feed}/revocations", {"identities": [member.identity]})
        owner.grant_role(feed, [member])
        wait_until_saved(owner)
        link.settings[:] = (40, 5, 0)
        with link.enter_device_namespace():
            phone.set_online(True)
            wait_until(lambda: phone.get_feed(feed)["post_count"] > 0, "the download starts")
            if "--control" not in sys.argv:
                link.set_profile("blackout")
                time.sleep(15)
                require(phone.get_feed(feed)["post_count"] < POST_COUNT, "the download ended before the outage")
                link.set_profile("good")
            wait_until_saved(phone)
        time.sleep(3)
        require(
            "Carol" in list_member_names(owner, feed), "Wu's phone removed Carol, whom the owner had granted a role"
        )


if __name__ == "__main__":
    main()
