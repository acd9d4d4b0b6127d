# Requires: root nft
"""A retired device whose upload is interrupted for longer than the grace period never delivers the rest.

Steps, with 3 relays, a members-only feed, a link of 5 Mbit/s, and grace_period_seconds = 8 instead of 3600.
Requires root. The laptop reaches one relay.
1. The owner's old laptop publishes 6,000 posts offline. The owner retires it with `device revoke`.
2. The laptop connects. It goes offline as soon as the phone shows one of those posts.
3. It connects again 10 s later.

Expected: within 20 s the phone shows all 6,000 valid posts with their texts.
With the bug: the phone shows only the posts that were uploaded before the interruption.
--control leaves out the interruption. --long waits 150 s, which covers two retries.
"""

import os
import subprocess
import sys
import time

from harness import Network, wait_until
from link import DEVICE_HOST, RELAY_HOST, Link

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")
GRACE_PERIOD_S, POST_COUNT = 8, 6000

link = Link()
with Network(3, RELAY_HOST) as network:
    for relay in network.relays:
        relay.kill()
        with open(relay.arguments[-1], "a") as config_file:
            config_file.write(f"\n[limits]\ngrace_period_seconds = {GRACE_PERIOD_S}\n")
        relay.start()
    phone = network.create_person("Owner")
    feed = phone.create_feed("Garden")
    laptop = network.link_device(phone)
    wait_until(lambda: laptop.get_feed(feed)["role"] == "owner", "the laptop has the feed")
    laptop.set_online(False)
    laptop.publish_backlog(feed, POST_COUNT)
    laptop.kill()
    phone.call("DELETE", f"/devices/{laptop.key}")
    # Each home has its own grace period. In a large network, all gateways use the same home of a feed.
    port = phone.get_status()["relay_address"].rsplit(":", 1)[1]
    rules = f"table inet gateway {{ chain input {{ type filter hook input priority 0; ip saddr {DEVICE_HOST} th dport != {port} drop; }}; }}"
    subprocess.run(["nft", "-f", "-"], input=rules + "\n", text=True, check=True)
    link.settings[:] = (20, 5, 0)
    with link.enter_device_namespace():
        laptop.start()
    wait_until(lambda: phone.get_feed(feed)["post_count"] > 0, "the phone shows a post of the laptop")
    if "--control" not in sys.argv:
        with link.enter_device_namespace():
            laptop.set_online(False)
            time.sleep(GRACE_PERIOD_S + 2)
            laptop.set_online(True)

    def count_texts() -> int:
        return sum(bool(post["text"]) for post in phone.read_timeline(feed))

    deadline = time.monotonic() + (150 if "--long" in sys.argv else 20)
    while count_texts() < POST_COUNT and time.monotonic() < deadline:
        time.sleep(1)
    with link.enter_device_namespace():
        status = laptop.get_status()
    print(f"laptop: unsaved_count {status['unsaved_count']}, delivery_problem {status.get('delivery_problem')}")
    text_count = count_texts()
    print(f"phone: {phone.get_feed(feed)['post_count']} posts, {text_count} texts")
    sys.exit(0 if text_count == POST_COUNT else f"the phone shows {text_count} texts, expected {POST_COUNT}")
