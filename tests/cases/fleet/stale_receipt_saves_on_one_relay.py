"""The receipt of a relay that the operator has since removed still counts towards a save.

Steps: only relay 0 runs, and signs a receipt for a post. The author goes offline, and relay 0 loses its disk. The other
two start, and the operator removes relay 0 with --force. Relay 2 stops. The author connects to relay 1.
Expected: the post has one receipt and is unsaved, since only one relay of the roster has it.
Actual: it has is_saved. The loss of the device and of relay 1 then loses it.
With --control relay 0 signs no receipt, because the author is offline when it publishes.
"""

import sys
import time
import tomllib

from devices import get_post, wait_until_saved
from harness import Network, require, wait_until
from relays import run_network_command

is_control = "--control" in sys.argv
with Network(3) as network:
    config = tomllib.loads((network.directory / "config" / "relay-0.toml").read_text())
    first_address = config["signed_roster"]["roster"]["relays"][0]["address"]
    author = network.create_person("Author")
    feed = author.create_feed("Garden")
    wait_until_saved(author)
    run_network_command(network, "status", "--wait", "20s")
    for relay in network.relays[1:]:
        relay.kill()
    wait_until(lambda: author.get_status()["relay_address"] == first_address, "setup: the gateway is relay 0")
    author.set_online(not is_control)
    post_id = author.publish_post(feed, "hello")
    if not is_control:
        wait_until(lambda: get_post(author, post_id)["receipt_count"] == 1, "setup: one receipt", 20)
    author.set_online(False)
    network.relays[0].wipe()
    for relay in network.relays[1:]:
        relay.start()
    time.sleep(4)
    run_network_command(network, "remove-relay", first_address, "--force")
    network.relays[2].kill()
    author.set_online(True)
    expected_count = 1 if is_control else 2
    deadline = time.monotonic() + 8
    while get_post(author, post_id)["receipt_count"] < expected_count and time.monotonic() < deadline:
        time.sleep(0.1)
    time.sleep(1)
    post = get_post(author, post_id)
    require(not post["is_saved"], "the post has is_saved although only one relay has it")
    require(post["receipt_count"] == 1, f"receipt_count is {post['receipt_count']}, expected 1")
