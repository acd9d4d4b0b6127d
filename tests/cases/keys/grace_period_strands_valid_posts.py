# Requires: root nft
"""A home refuses an honest removed member's valid offline posts for ever, and their descendants too.

Steps, with 3 relays, a public feed, and grace_period_seconds = 3 instead of 3600. Requires root. The devices reach
one relay.
1. A writer's phone, laptop and tablet go offline. The phone publishes 1 post, which the laptop imports from a file.
2. The owner removes the writer. The laptop connects and uploads that post, which starts the phone key's grace
period.
3. The phone, still offline and unaware, publishes 5 posts. The tablet syncs with it and publishes 3 descendants.
4. After the grace period, the phone and the tablet connect. The tablet's key has uploaded nothing since the
removal.

Expected: within 10 s the owner shows all 9 posts, and all devices have one digest.
With the bug: the owner shows 1 post. The phone and the tablet show 9, report is_current, and keep 5 and 3 unsaved
posts.
--control sets grace_period_seconds = 3600. --long waits 130 s, which covers two retries.
"""

import os
import sys
import time

from harness import wait_until
from lan import Lan, LanDevice

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")
GRACE_PERIOD_S = 3600 if "--control" in sys.argv else 3
TIMEOUT_S = 130 if "--long" in sys.argv else 10


def link_device(inviter: LanDevice) -> LanDevice:
    device = LanDevice(inviter.namespace, lan.directory / f"linked-{len(lan.nodes)}", inviter.port_name, inviter.host)
    lan.nodes.append(device)
    device.initialize_identity("--link", inviter.run_json("device", "invite")["ticket"]).start()
    return device


with Lan() as lan:
    for relay in lan.relays:
        relay.kill()
        with open(relay.arguments[-1], "a") as config_file:
            config_file.write(f"\n[limits]\ngrace_period_seconds = {GRACE_PERIOD_S}\n")
        relay.start()
    # Each home has its own grace period. In a large network, all gateways use the same home of a feed.
    lan.set_filter("inet", ["th dport 7401-7402 drop"])
    owner, phone = lan.create_person("Owner"), lan.create_person("Writer")
    laptop, tablet = link_device(phone), link_device(phone)
    writer_devices = [phone, laptop, tablet]
    devices = [owner, *writer_devices]
    feed = owner.create_feed("Garden", is_public=True)
    owner.add_members(feed, [phone])
    wait_until(
        lambda: all(device.get_feed(feed)["role"] == "writer" for device in writer_devices), "all devices have the role"
    )
    for device in writer_devices:
        device.publish_post(feed, "online", wait_saved=True)
    wait_until(lambda: all(len(device.read_post_ids(feed)) == 3 for device in devices), "all devices show 3 posts")
    for device in writer_devices:
        device.set_online(False)

    offline_ids = [phone.publish_post(feed, "phone 0")]
    phone.run_json("export", lan.directory / "export", "--feed", feed)
    laptop.run_json("import", lan.directory / "export")
    owner.call("POST", f"/feeds/{feed}/revocations", {"identities": [phone.identity]})
    laptop.set_online(True)
    wait_until(lambda: offline_ids[0] in owner.read_post_ids(feed), "the owner shows the first offline post")
    offline_ids += [phone.publish_post(feed, f"phone {index}") for index in range(1, 6)]
    tablet.sync_with(phone)
    offline_ids += [tablet.publish_post(feed, f"tablet {index}") for index in range(3)]
    phone.sync_with(tablet)
    time.sleep(5)
    for device in (phone, tablet):
        device.set_online(True)

    def has_converged() -> bool:
        return len({device.get_feed(feed)["digest"] for device in devices}) == 1

    deadline = time.monotonic() + TIMEOUT_S
    while not has_converged() and time.monotonic() < deadline:
        time.sleep(0.1)
    for name, device in (("owner", owner), ("phone", phone), ("tablet", tablet)):
        status = device.get_status()
        shown_count = len(set(offline_ids) & set(device.read_post_ids(feed)))
        print(
            f"{name}: shows {shown_count} of {len(offline_ids)}, is_current {device.get_feed(feed)['is_current']}, "
            f"unsaved_count {status['unsaved_count']}"
        )
    sys.exit(
        0 if has_converged() else f"the digests differ {TIMEOUT_S} s after all devices connected, expected one digest"
    )
