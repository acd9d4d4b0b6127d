# Requires: root strace
# Variants: --slow-run-file
"""The first relay of a network that began with one relay calls feeds current from an empty disk.

Steps: a network starts with one relay, and the operator adds two more. A post is saved on all three while a member
is offline. The first relay's disk is replaced as in docs/operations/maintenance.md: its old configuration file, and an
empty directory. The two others are paused, as behind a partition. The member goes online.
Expected: the relay "calls no feed current before it has that feed", so `is_current` stays false.
With the bug: the member has `is_current: true` without the saved post. `--control` starts the network with all
three relays. `--no-pause` leaves the two others running. `--slow-run-file` delays each sync of the first relay's run
file by 10 s, as on a busy volume.
"""

import json
import subprocess
import sys
import time

from harness import Network, Node, run_command, wait_until
from link import CLONE_NEWNET, LIBC, check_result

check_result(LIBC.unshare(CLONE_NEWNET))
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
with Network(3 if "--control" in sys.argv else 1) as network:
    config = network.directory / "config"
    if "--slow-run-file" in sys.argv:
        command = ["strace", "-qq", "-f", "-o", "/dev/null", "-p", str(network.relays[0].process.pid)]
        fault = ["-P", config / "relay-0.toml.run", "-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_exit=10s"]
        subprocess.Popen([*command, *fault])
        time.sleep(1)
        network.create_person("earlier")
        time.sleep(1)
    for index in range(len(network.relays), 3):
        added = json.loads(
            run_command(
                "tangle", "network", "add-relay", "--network-dir", config, f"127.0.0.1:{7400 + index}", "--json"
            )
        )
        network.relays.append(Node(network.directory / f"relay-{index}", ["relay", "--config", added["config"]]))
        network.relays[-1].start()
        run_command("tangle", "network", "status", "--network-dir", config, "--wait", "1m")
    author, reader = network.create_person("author"), network.create_person("reader")
    feed = author.create_feed("garden")
    author.add_members(feed, [reader])
    wait_until(lambda: reader.get_status()["unsaved_count"] == 0, "the reader's posts are saved")
    reader.set_online(False)
    author.publish_post(feed, "saved", wait_saved=True)
    run_command("tangle", "network", "status", "--network-dir", config, "--wait", "1m")
    author.kill()
    network.relays[0].wipe()
    time.sleep(5)
    if "--no-pause" not in sys.argv:
        for relay in network.relays[1:]:
            relay.pause()
    network.relays[0].start()
    reader.set_online(True)
    start_time, stale_times = time.monotonic(), []
    while time.monotonic() < start_time + 15:
        state = reader.get_feed(feed)
        if state["is_current"] and state["post_count"] == 0:
            stale_times.append(time.monotonic() - start_time)
        time.sleep(0.02)
    print(
        f"current without the saved post from {stale_times[0]:.2f} to {stale_times[-1]:.2f} s"
        if stale_times
        else "never current without the saved post"
    )
    sys.exit(bool(stale_times))
