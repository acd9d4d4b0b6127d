# Requires: TANGLE_PREVIOUS_BINARY
"""A cascade reaches a feed that no feed list names, although the relays stored it before their upgrade.

Steps: the relays run the previous release. Wu's stolen laptop, offline, becomes an admin of Amara's feed, adds Mallory,
and syncs directly with Amara. The relays are upgraded, and Wu's phone runs the cascade.
Expected: Mallory is removed.
"""

import os

import harness
from harness import Network, wait_until
from roles import run_cli, wait_for_role, wait_for_upload

find_binary, harness.find_binary = harness.find_binary, lambda _: os.environ["TANGLE_PREVIOUS_BINARY"]
with Network(3) as network:
    harness.find_binary = find_binary
    phone, owner, accomplice = (network.create_person(name) for name in ("Wu", "Amara", "Mallory"))
    laptop, feed = network.link_device(phone), owner.create_feed("Garden")
    wait_for_upload(laptop)
    laptop.set_online(False)
    owner.grant_role(feed, [phone], "admin")
    laptop.follow_feed(feed)
    laptop.sync_with(owner)
    laptop.grant_role(feed, [accomplice])
    laptop.sync_with(owner)
    laptop.kill()
    owner.publish_post(feed, "after the grant", wait_saved=True)
    for relay in network.relays:
        relay.kill()
        relay.start()
    wait_until(lambda: phone.get_status()["is_current"], "setup: the phone is current", 30)
    run_cli(phone, "device", "revoke", laptop.key, "--cascade")
    wait_for_role(owner, feed, accomplice, None)
