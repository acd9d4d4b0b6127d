"""With three relays, the suspension of a dead one does not end the wait after a second one's machine is replaced.

Steps: three idle relays with `substitute_delay_seconds = 3`. Relay 0 is killed, and stays down. 8 s later relay 1 goes
silent, as after a power failure, and returns 6 s later with an empty disk. Relay 2 runs throughout and has every post.
Expected: relay 1 is refilled from relay 2, and the feed is current, since `is_current` does not cover a suspended relay.
With the bug: the feed is never current. --control kills relay 1, so that its connections close and do not time out.
"""

import signal
import sys
import time
from pathlib import Path

from harness import Network, require, run_command

TIMEOUT_S = 35

with Network(3) as network:
    for relay in network.relays:
        config_path = Path(relay.arguments[2])
        config_path.write_text("substitute_delay_seconds = 3\n" + config_path.read_text())
        relay.process.send_signal(signal.SIGHUP)
    device = network.create_person("Wu")
    feed = device.create_feed("Garden")
    device.publish_post(feed, "saved", wait_saved=True)
    run_command("tangle", "network", "status", "--network-dir", network.directory / "config", "--wait", "30s")
    device.set_online(False)
    # The other relays record the progress of each one.
    time.sleep(2)

    absent_relay, replaced_relay, _ = network.relays
    absent_relay.kill()
    time.sleep(8)
    if "--control" in sys.argv:
        replaced_relay.kill()
    else:
        replaced_relay.pause()
    time.sleep(6)
    replaced_relay.wipe()
    replaced_relay.start()

    device.set_online(True)
    deadline = time.monotonic() + TIMEOUT_S
    while not device.get_feed(feed)["is_current"]:
        require(time.monotonic() < deadline, "the feed is not current after the disk's replacement")
        time.sleep(0.2)
