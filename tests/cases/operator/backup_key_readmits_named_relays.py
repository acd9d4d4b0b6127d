"""The backup key takes the real relays back from a thief whose own relays still run, and who has removed the real ones.

Steps: 4 relays, a backup key and a block. A thief of the operator key adds two relays and removes the real ones. The
holder of the backup key runs `network status`, which adopts that roster, and then `create-key operator` with
`--keep-relay` for three of the real relays.
Expected: the roster has exactly those three, with the saved post and the block, and the stolen key has no effect.
"""

import base64
import shutil

from harness import Network, require, wait_until
from roster_forks import add_relay, require_success, run_network_command

with Network(4) as network:
    first, stolen, backup, new = (network.directory / name for name in ("config", "stolen", "backup", "new"))
    author = network.create_person("Wu")
    feed = author.create_feed("Garden", is_public=True)
    posts = [author.publish_post(feed, "before the theft", wait_saved=True)]
    blocked_identity = base64.b32encode(bytes(range(32))).decode().lower().rstrip("=")
    require_success(first, "block", "identity", blocked_identity)
    addresses = [report["address"] for report in require_success(first, "status", "--wait", "30s")["relays"]]
    require_success(first, "create-key", "backup", "--output-dir", backup)
    shutil.copytree(first, stolen)

    for relay in [add_relay(network, stolen) for _ in range(2)]:
        relay.start()
    require_success(stolen, "status", "--wait", "30s")
    for address in addresses:
        require_success(stolen, "remove-relay", address, "--force")
    require(len(require_success(backup, "status")["relays"]) == 2, "setup: the thief's roster")

    options = [option for address in addresses[:3] for option in ("--keep-relay", address)]
    require_success(backup, "create-key", "operator", "--output-dir", new, *options)
    status = require_success(new, "status", "--wait", "30s")
    require([report["address"] for report in status["relays"]] == addresses[:3], "the roster has other relays")
    require(require_success(new, "policy")["blocked_identities"] == [blocked_identity], "the block is lost")
    run_network_command(stolen, "remove-relay", addresses[0], "--force")
    require(len(require_success(new, "status")["relays"]) == 3, "the stolen key has changed the roster")

    # A device that the thief's relays serve learns the roster once those are gone.
    for relay in network.relays[3:]:
        relay.kill()
    posts.append(author.publish_post(feed, "after the theft", wait_saved=True))
    reader = network.create_stranger("Reader")
    reader.follow_feed(feed)
    wait_until(lambda: set(posts) <= set(reader.read_post_ids(feed)), "the reader has both posts", 20)
