"""Relays that start at a site without a route to the other relays pass `/readyz`, although they are cut off.

Steps: 5 relays, two of them at one site. The site's uplink fails, and the routers answer with ICMP "host unreachable"
(--control: they drop the packets). The two relays restart, as after a power failure.
Expected: `/readyz` answers 503 for a relay that is "cut off", as it does if packets are dropped.
Actual: it answers 200 "ready" for good, while the relay reaches 2 of 5 relays, itself included.
"""

# Requires: root nft
# Expected failure: `/readyz` fails on the relay that is cut off

import os
import subprocess
import sys
import time

from harness import Network, require, wait_until
from roster_forks import require_success

from admission import fetch_text, read_metrics, restart_with_metrics

SITE_GROUP_ID = 4242


def apply_rules(text):
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


with Network(5) as network:
    url = restart_with_metrics(network.relays[0])
    status = require_success(network.directory / "config", "status", "--wait", "30s")
    ports = [report["address"].split(":")[1] for report in status["relays"]]
    for relay in network.relays[:2]:
        relay.kill()
    verdict = "drop" if "--control" in sys.argv else "reject with icmpx host-unreachable"
    apply_rules(f"""table inet site {{ chain output {{
        type filter hook output priority 0;
        meta skgid {SITE_GROUP_ID} tcp dport {{ {", ".join(ports[2:])} }} {verdict}
        meta skgid 0 tcp dport {{ {", ".join(ports[:2])} }} {verdict}
    }}; }}""")
    try:
        # The rules tell the site's sockets by their group.
        os.setegid(SITE_GROUP_ID)
        for relay in network.relays[:2]:
            relay.start()
        os.setegid(0)
        # A relay that has just started is not ready either.
        time.sleep(8)
        require(read_metrics(url)["linked_relays"] == 2, "setup: relay 0 does not reach exactly 2 relays")
        wait_until(lambda: fetch_text(f"{url}/readyz")[0] == 503, "`/readyz` fails on the relay that is cut off")
        print(fetch_text(f"{url}/readyz")[1])
    finally:
        apply_rules("delete table inet site")
