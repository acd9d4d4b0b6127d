"""After `network bootstrap`, feeds with two homes that have never started are still never current.

Steps: a roster of five relays with `substitute_delay_seconds = 3`, of which three start. The operator runs `network
bootstrap`, which prints that they "no longer wait for the others". An author saves a post in each of 30 feeds.
Expected: all feeds become current (docs/operations/setup.md "Start without all relays").
With the bug: about a third stay not current for as long as the two relays are absent, so `tangle sync` always fails.
--control starts four of the five relays.
"""

import os
import sys
import time

import harness
from harness import Network, require, run_command

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")

STARTED_RELAY_COUNT = 4 if "--control" in sys.argv else 3

start_node, harness.Node.start = harness.Node.start, lambda node: None
with Network(5) as network:
    harness.Node.start = start_node
    for index, relay in enumerate(network.relays[:STARTED_RELAY_COUNT]):
        config_path = network.directory / "config" / f"relay-{index}.toml"
        config_path.write_text("substitute_delay_seconds = 3\n" + config_path.read_text())
        relay.start()
    time.sleep(1)
    run_command("tangle", "network", "bootstrap", "--network-dir", network.directory / "config")
    author = network.create_person("Author")
    for index in range(30):
        author.publish_post(author.create_feed(f"Feed {index}"), "first", wait_saved=True)
    deadline = time.monotonic() + 20
    while not (status := author.get_status())["is_current"]:
        require(
            time.monotonic() < deadline,
            f"{status['current_feed_count']} of {status['feed_count']} feeds are current after 20 s",
        )
        time.sleep(0.2)
