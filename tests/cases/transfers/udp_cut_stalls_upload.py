# Requires: root nft
"""A device whose UDP flow is dropped during an upload waits for about 18 s, although TCP to the same relay works.

Steps: three relays behind a link of 40 ms and 50 Mbit/s. A firewall passes the first datagrams of each UDP flow and
drops the rest, in both directions. A device with 3,000 offline posts goes online. This is repeated for several
datagram counts.
Expected (docs/specification/devices.md "No progress for 4 to 6 s"): the posts are saved within 10 s.
With the bug: 16 to 28 s if the relay has already moved its side of the stream to TCP. `--control` drops all UDP.
"""

import subprocess
import sys
import time

from harness import Network
from link import RELAY_HOST, Link

link = Link()
with Network(3, RELAY_HOST) as network:
    with link.enter_device_namespace():
        author = network.create_person("author")
        feed = author.create_feed("garden")
    link.set_profile("good")
    elapsed_times = []
    for datagram_count in [0, 0] if "--control" in sys.argv else [60, 45, 80, 120]:
        subprocess.run(["nft", "flush", "ruleset"], check=True)
        with link.enter_device_namespace():
            author.kill()
            author.start()
            author.publish_post(feed, "online", wait_saved=True)
            time.sleep(1)
            author.set_online(False)
            author.publish_backlog(feed, 3000)
        chains = [
            f"chain {hook} {{ type filter hook {hook} priority 0; meta l4proto udp ct packets > {datagram_count} drop; }}"
            for hook in ("input", "output")
        ]
        subprocess.run(
            ["nft", "-f", "-"], input="table inet firewall {\n" + "\n".join(chains) + "\n}\n", text=True, check=True
        )
        with link.enter_device_namespace():
            author.set_online(True)
            start_time = time.monotonic()
            while author.get_status()["unsaved_count"] and time.monotonic() < start_time + 60:
                time.sleep(0.1)
        elapsed_times.append(time.monotonic() - start_time)
        print(f"UDP dropped after {datagram_count} datagrams: saved after {elapsed_times[-1]:.1f} s")
    sys.exit(max(elapsed_times) > 10)
