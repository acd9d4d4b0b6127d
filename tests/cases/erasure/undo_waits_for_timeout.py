# Racy: the failure depends on timing
"""`delete --undo` waits for its whole timeout when no relay is reachable and nothing else happens on the device.

Steps:
1. A device without a network publishes a post, deletes it, and runs `delete --undo`.
2. A device in the background, whose 3 relays have stopped, does the same.

Expected: each command fails within 1 s, since no transfer is in progress.
With the bug: 2.0 s and 30.0 s, which are LOCAL_RESTORE_TIMEOUT and RESTORE_TIMEOUT.
--control publishes in another feed 0.3 s into each wait. That unrelated change ends the wait, which shows a lost
wake-up.
"""

import os
import subprocess
import sys
import threading
import time

from harness import Device, Network, find_binary, require, run_command

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")


def measure_undo(device: Device) -> float:
    feed, other_feed = device.create_feed("Garden"), device.create_feed("Other")
    post_id = device.publish_post(feed, "text")
    run_command("tangle", "delete", post_id, "--data-dir", device.data_directory)
    time.sleep(0.5)
    if "--control" in sys.argv:
        threading.Timer(0.3, device.publish_post, (other_feed, "unrelated")).start()
    start = time.monotonic()
    command = [find_binary("tangle"), "delete", post_id, "--undo", "--data-dir", device.data_directory]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    elapsed_s = time.monotonic() - start
    require(result.returncode != 0 and "is not restored" in result.stderr, f"unexpected result: {result}")
    time.sleep(0.5)
    return round(elapsed_s, 2)


with Network(3) as network:
    durations_s = {"no network": measure_undo(network.start_device("--name", "Local"))}
    phone = network.create_person("Phone")
    phone.call("PUT", "/network", {"is_online": True, "is_background": True})
    time.sleep(1)
    for relay in network.relays:
        relay.kill()
    time.sleep(5)
    durations_s["background, relays down"] = measure_undo(phone)
    print(durations_s)
    require(max(durations_s.values()) < 1, f"`delete --undo` took {durations_s} s, expected under 1 s")
