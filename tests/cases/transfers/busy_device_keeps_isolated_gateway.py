# Requires: root nft
"""A device that posts every 2 s never leaves a gateway that cannot save, and reports no `delivery_problem`.

Steps: three relays. The device's gateway loses its connections to the two other relays; the device still reaches
all three. The device publishes one post every 2 s for 40 s.
Expected (docs/specification/devices.md "No progress for 4 to 6 s, while waiting for a feed or a receipt"; since the
device is connected to two healthy homes): it moves to another relay and its posts are saved, or `delivery_problem` says
why not. With the bug: it stays on the isolated gateway, all 20 posts stay unsaved, and `delivery_problem` is null the
whole time. `--control` publishes only the first post; the device then moves after about 6 s.
"""

import json
import os
import subprocess
import sys
import time

from harness import Network, run_command
from link import RELAY_HOST, Link

FIRST_GROUP_ID, DURATION_S = 42000, 40

link = Link()
with Network(3, RELAY_HOST) as network:
    # The group ID identifies each relay's sockets in the filter rule.
    for index, relay in enumerate(network.relays):
        relay.kill()
        os.setresgid(*[FIRST_GROUP_ID + index] * 3)
        relay.start()
        os.setresgid(0, 0, 0)
    status = json.loads(
        run_command(
            "tangle", "network", "status", "--network-dir", network.directory / "config", "--wait", "1m", "--json"
        )
    )
    addresses = [entry["address"] for entry in status["relays"]]
    with link.enter_device_namespace():
        author = network.create_person("author")
        feed = author.create_feed("garden")
        author.publish_post(feed, "first", wait_saved=True)
        time.sleep(1)
        gateway_address = author.get_status()["relay_address"]
    rules = f"oif lo meta skgid {FIRST_GROUP_ID + addresses.index(gateway_address)} drop; oif lo tcp dport {gateway_address.split(':')[1]} drop;"
    subprocess.run(
        ["nft", "-f", "-"],
        input=f"table inet cut {{ chain output {{ type filter hook output priority 0; {rules} }}\n}}\n",
        text=True,
        check=True,
    )
    with link.enter_device_namespace():
        problems = set()
        for second in range(DURATION_S):
            if second == 0 or (second % 2 == 0 and "--control" not in sys.argv):
                author.publish_post(feed, f"post {second}")
            time.sleep(1)
            status = author.get_status()
            problems.add((status["delivery_problem"] or {}).get("code"))
        print(
            f"after {DURATION_S} s: unsaved_count {status['unsaved_count']}, same gateway {status['relay_address'] == gateway_address}, delivery problems seen {problems}"
        )
        sys.exit(status["unsaved_count"] > 1)
