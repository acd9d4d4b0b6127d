# Variants: --two-keys
"""A partial undo signs a thief's earlier text with the owner's key, after which no undo finds it.

Steps: a stolen device edits a post twice. The owner revokes it, and runs `undo --since TIME --yes` with a time between the
edits. The command says that an earlier --since lists a further change, so the owner runs `undo --yes`.
With --two-keys, two stolen devices edit once each. The owner revokes both, and runs the `undo --key KEY --yes` of each.
Expected: the post has its honest text again.
With the bug: it keeps the thief's first text, and the last command says that no revoked device has a change in effect.
--control runs only `undo --yes`.
"""

import sys
import time
from datetime import UTC, datetime

from harness import Network, run_command, wait_for_convergence, wait_until

with Network(3) as network:
    owner, reader = network.create_person("Wu"), network.create_person("Carol")
    feed = owner.create_feed("Garden")
    owner.add_members(feed, [reader])
    stolen_devices = [network.link_device(owner) for _ in range(2 if "--two-keys" in sys.argv else 1)]
    devices = [owner, reader, *stolen_devices]
    post = owner.publish_post(feed, "honest text", wait_saved=True)
    wait_for_convergence(feed, devices, 30)
    stolen_devices[0].call("PATCH", f"/posts/{post}", {"text": "first text of the thief"})
    wait_for_convergence(feed, devices, 30)
    time.sleep(1)
    since = datetime.now(UTC).isoformat()
    time.sleep(1)
    stolen_devices[-1].call("PATCH", f"/posts/{post}", {"text": "second text of the thief"})
    wait_for_convergence(feed, devices, 30)
    for device in stolen_devices:
        run_command("tangle", "device", "revoke", device.key, "--cascade", "--data-dir", owner.data_directory)
    if "--control" in sys.argv:
        filters = []
    elif "--two-keys" in sys.argv:
        filters = [["--key", device.key] for device in reversed(stolen_devices)]
    else:
        filters = [["--since", since]]
    for arguments in [*filters, []]:
        print("$ tangle undo --yes", *arguments)
        print(run_command("tangle", "undo", "--yes", *arguments, "--data-dir", owner.data_directory))
    wait_for_convergence(feed, [owner, reader], 30)
    wait_until(lambda: reader.call("GET", f"/posts/{post}")["text"] == "honest text", "members read the honest text")
