"""A removed member's first upload gets no grace period, because another person's device used it earlier.

Steps: one relay, with a grace period of 3 s. Alice pairs a tablet, which publishes its first post offline. The
owner removes Alice, and the tablet connects. 6 s later the same happens to Bob.
Expected: a home takes the uploads of Bob's tablet for one period from its first (docs/specification/authorization.md,
Late posts). With the bug: its first upload is refused, and no member gets the valid post. `--control` leaves out
Alice's post.
"""

import sys
import time

from harness import Network, require, wait_until

with Network(1) as network:
    for index, relay in enumerate(network.relays):
        relay.kill()
        config = network.directory / "config" / f"relay-{index}.toml"
        config.write_text("limits.grace_period_seconds = 3\n" + config.read_text())
        relay.start()
    owner, alice, bob = (network.create_person(name) for name in ("owner", "alice", "bob"))
    feed = owner.create_feed("garden")
    owner.add_members(feed, [alice, bob])

    def publish_late_post(member):
        """Returns the tablet, and whether the owner gets its post within 10 s."""
        tablet = network.link_device(member)
        wait_until(lambda: tablet.get_feed(feed)["digest"] == owner.get_feed(feed)["digest"], "the tablet has the feed")
        tablet.set_online(False)
        post = tablet.publish_post(feed, "written before the removal")
        owner.call("POST", f"/feeds/{feed}/revocations", {"identities": [member.identity]})
        tablet.set_online(True)
        deadline = time.monotonic() + 10
        while post not in owner.read_post_ids(feed) and time.monotonic() < deadline:
            time.sleep(0.1)
        return tablet, post in owner.read_post_ids(feed)

    if "--control" not in sys.argv:
        tablet, has_arrived = publish_late_post(alice)
        require(has_arrived, "setup: Alice's post did not arrive")
    time.sleep(6)
    tablet, has_arrived = publish_late_post(bob)
    require(has_arrived, f"the first upload of Bob's tablet is refused: {tablet.get_status()['delivery_problem']}")
