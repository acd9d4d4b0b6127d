"""`remove-relay` needs `--force` for a dead relay without an only copy, after the operator has added replacements.

Steps: six relays in three zones have all copies. The two of one zone die 6 s apart. The operator adds two relays to
that zone, 6 s apart, and removes the first dead one. The other four run throughout.
Expected: the command finishes, as it does without the additions: the four saw that the dead two saved nothing alone.
With the bug: it says that the dead relay "may have the only copies of posts or files", although all feeds are current.
--restart restarts one of the four with SIGTERM, instead of the additions.
--control neither adds nor restarts a relay.
"""

import json
import subprocess
import sys
import time

from harness import Network, Node, allocate_address, run_command, wait_until

with Network(6, zone_count=3) as network:
    options = ["--network-dir", network.directory / "config", "--json"]
    device = network.create_person("Author")
    for index in range(30):
        device.publish_post(device.create_feed(f"Feed {index}"), "Hello", wait_saved=True)
    status = json.loads(run_command("tangle", "network", "status", *options, "--wait", "1m"))
    time.sleep(2)
    for index in (0, 3):
        network.relays[index].kill()
        time.sleep(6 if index == 0 else 3)
    if "--restart" in sys.argv and "--control" not in sys.argv:
        network.relays[1].process.terminate()
        network.relays[1].process.wait()
        network.relays[1].start()
        time.sleep(4)
    elif "--control" not in sys.argv:
        for index in range(2):
            added = json.loads(run_command("tangle", "network", "add-relay", *options, f"{allocate_address()}=zone0"))
            network.relays.append(Node(network.directory / f"added-{index}", ["relay", "--config", added["config"]]))
            network.relays[-1].start()
            time.sleep(6)
    wait_until(lambda: device.get_status()["is_current"], "setup: all feeds are current")
    try:
        run_command("tangle", "network", "remove-relay", *options[:2], status["relays"][0]["address"], timeout=28)
    except subprocess.TimeoutExpired as error:
        sys.exit(f"remove-relay still waits after 28 s: {' '.join(error.stderr.decode().split())[:120]}")
