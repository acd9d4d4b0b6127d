# Requires: root
"""No feed is current while a home stays hung, if another home's disk was replaced about 2 s after the hang.

Steps: three idle relays with a fully replicated feed. Relay 0 is paused and stays so. 2.5 to 1.9 s later relay 1 restarts
with an empty disk. Relay 2 runs throughout and has every post. A device reconnects.
Expected: relay 1 is refilled from relay 2, and the device is current within 10 s.
With the bug: it is not current after 30 s. `--control` waits 8 s between the two faults.
"""

import subprocess
import sys
import time

from harness import Network, run_command
from link import CLONE_NEWNET, LIBC, check_result

check_result(LIBC.unshare(CLONE_NEWNET))
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
for delay_s in [8] if "--control" in sys.argv else [2.5, 2.2, 1.9]:
    with Network(3) as network:
        device = network.create_person("author")
        feed = device.create_feed("garden")
        device.publish_post(feed, "saved", wait_saved=True)
        run_command("tangle", "network", "status", "--network-dir", network.directory / "config", "--wait", "1m")
        network.relays[0].pause()
        time.sleep(delay_s)
        network.relays[1].wipe()
        network.relays[1].start()
        device.set_online(False)
        device.set_online(True)
        start_time = time.monotonic()
        while not device.get_feed(feed)["is_current"] and time.monotonic() < start_time + 30:
            time.sleep(0.2)
        elapsed_s = time.monotonic() - start_time
        print(
            f"disk replaced {delay_s} s after the pause: is_current {device.get_feed(feed)['is_current']} after {elapsed_s:.1f} s"
        )
        if elapsed_s > 10:
            sys.exit(1)
