"""`remove-relay` drops the retained copies of deleted posts instead of handing them off, so `delete --undo` fails.

Steps: three relays. An author saves a post and deletes it; the answer says that the relays keep it for 604800 s.
The operator moves the network to new machines without any fault: three times `add-relay`, `status --wait`,
`remove-relay` (drain, no --force), `status --wait`. Seconds after the deletion, the author runs `delete --undo`.
Expected: the text returns.
With the bug: `delete --undo` exits 0 with state "missing" and is_saved true. No relay of the roster has the text.
--control leaves the roster unchanged.
"""

import os
import sys
import time

from harness import Network, Node, allocate_address, require, run_command, wait_until
from relays import run_network_command

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")


def replace_relay(network, relay, address):
    new_address = allocate_address()
    config_path = run_network_command(network, "add-relay", new_address)["config"]
    network.relays.append(Node(network.directory / f"relay-{len(network.relays)}", ["relay", "--config", config_path]))
    network.relays[-1].start()
    run_network_command(network, "status", "--wait", "60s")
    run_network_command(network, "remove-relay", address)
    relay.kill()
    run_network_command(network, "status", "--wait", "60s")


with Network(3) as network:
    addresses = [report["address"] for report in run_network_command(network, "status", "--wait", "30s")["relays"]]
    author = network.create_person("Author")
    feed, expected_text = author.create_feed("Garden"), os.urandom(100).hex()
    post_id = author.publish_post(feed, expected_text, wait_saved=True)
    run_network_command(network, "status", "--wait", "30s")
    author.call("DELETE", f"/posts/{post_id}")
    wait_until(lambda: author.get_status()["unsaved_count"] == 0, "the deletion is saved")
    if "--control" not in sys.argv:
        for relay, address in zip(network.relays[:3], addresses):
            replace_relay(network, relay, address)
    wait_until(lambda: author.get_status()["is_current"], "the author is current", 30)
    run_command("tangle", "delete", post_id, "--undo", "--data-dir", author.data_directory, "--json")
    deadline = time.monotonic() + 10
    while (post := author.call("GET", f"/posts/{post_id}"))["text"] != expected_text and time.monotonic() < deadline:
        time.sleep(0.1)
    require(
        post["text"] == expected_text, f"10 s after delete --undo the post has state {post['state']}, expected original"
    )
