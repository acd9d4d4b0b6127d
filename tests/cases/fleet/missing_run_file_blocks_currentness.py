"""A plain restart without `CONFIG.run`, on an intact disk, ends currentness for as long as another relay is absent.

Steps: three relays. Relay 0 is killed, and stays down. Relay 1 is stopped with
SIGTERM, and starts on the same data directory without its run file, as in a recreated container. Relay 2 runs throughout.
Expected: the feed is current, since two homes have intact stores, and relay 2 has seen every run of relay 1.
With the bug: the feed is not current until relay 0 is suspended. --control keeps the run file.
"""

import sys
import time
from pathlib import Path

from harness import Network, run_command, wait_until

with Network(3) as network:
    device = network.create_person("Wu")
    feed = device.create_feed("Garden")
    device.publish_post(feed, "saved", wait_saved=True)
    run_command("tangle", "network", "status", "--network-dir", network.directory / "config", "--wait", "30s")
    device.set_online(False)
    time.sleep(2)

    absent_relay, restarted_relay, _ = network.relays
    absent_relay.kill()
    time.sleep(6)
    restarted_relay.process.terminate()
    restarted_relay.process.wait()
    if "--control" not in sys.argv:
        Path(f"{restarted_relay.arguments[2]}.run").unlink()
    restarted_relay.start()
    time.sleep(3)

    device.set_online(True)
    wait_until(lambda: device.get_feed(feed)["is_current"], "the feed is current after the restart", 35)
