"""Adding relays destroys the retained copies of a thief's deletions, although the revocation has suspended their
expiry.

Steps: 3 relays. The victim's only device has a saved post in each of 24 public feeds. A thief deletes them, and the
victim recovers at once. The operator adds 6 relays, and `network status --wait` passes. No relay or disk fails. The
victim runs `tangle undo --yes`, seconds into the 7 days of retention.
Expected: all 24 texts return.
With the bug: about a quarter stay `missing`, most of them on no relay's disk. A new home gets only the header, and
a former home drops its retained copy in the handoff.
--control: no relay is added.
"""

import os
import sys
import time

from devices import create_device
from harness import Network, Node, allocate_address, run_command, wait_until

with Network(3) as network:
    config_directory = network.directory / "config"
    stolen, created = create_device(network, "--name", "Victim")
    feeds = [stolen.create_feed(f"Feed {index}", is_public=True) for index in range(24)]
    texts = [os.urandom(100).hex() for _ in feeds]
    post_ids = [stolen.publish_post(feed, text, wait_saved=True) for feed, text in zip(feeds, texts)]
    time.sleep(1)
    for post_id in post_ids:
        stolen.call("DELETE", f"/posts/{post_id}")
    wait_until(lambda: not stolen.get_status()["unsaved_count"], "the deletions are saved")
    stolen.kill()
    recovered, _ = create_device(network, "--recover", stdin=created["recovery_phrase"])
    wait_until(lambda: not recovered.get_status()["unsaved_count"], "the revocation is saved")

    for _ in range(0 if "--control" in sys.argv else 6):
        previous_paths = set(config_directory.glob("relay*.toml"))
        address = allocate_address()
        run_command("tangle", "network", "add-relay", address, "--network-dir", config_directory)
        (path,) = set(config_directory.glob("relay*.toml")) - previous_paths
        network.relays.append(
            Node(network.directory / f"relay-{len(network.relays)}", ["relay", "--config", str(path)])
        )
        network.relays[-1].start()
        run_command("tangle", "network", "status", "--wait", "60s", "--network-dir", config_directory)
    time.sleep(10)

    wait_until(lambda: recovered.get_status()["is_current"], "the recovered device is current", 30)
    print(run_command("tangle", "undo", "--yes", "--data-dir", recovered.data_directory).splitlines()[-1])
    time.sleep(5)
    missing_count = sum(recovered.call("GET", f"/posts/{post_id}")["state"] != "original" for post_id in post_ids)
    for relay in network.relays:
        relay.kill()
    paths = [path for relay in network.relays for path in relay.data_directory.rglob("*") if path.is_file()]
    contents = b"".join(path.read_bytes() for path in paths)
    erased_count = sum(text.encode() not in contents for text in texts)
    print(f"{missing_count} of 24 texts are missing, and {erased_count} are on no relay's disk; expected 0")
    sys.exit(missing_count > 0)
