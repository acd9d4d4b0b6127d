"""`undo --yes` succeeds with "no change in effect" although a followed feed with the thief's edit has not been synced.

Steps: the owner's device is offline. A stolen device edits the owner's post, and the owner revokes it. The owner runs
`undo --yes` while the relays are down, and again when they run.
Expected: the first command fails, and the second undoes the edit.
With the bug: the first exits 0 with "No revoked device or admin has a change in effect".
"""

import subprocess

from harness import Network, find_binary, require, run_command, wait_for_convergence, wait_until

with Network(3) as network:
    owner = network.create_person("Wu")
    feed = owner.create_feed("Garden")
    stolen_device = network.link_device(owner)
    post = owner.publish_post(feed, "honest text", wait_saved=True)
    wait_for_convergence(feed, [owner, stolen_device], 30)
    owner.set_online(False)
    stolen_device.call("PATCH", f"/posts/{post}", {"text": "text of the thief"})
    stolen_device.publish_post(feed, "after the edit", wait_saved=True)
    owner.call("DELETE", f"/devices/{stolen_device.key}")
    for node in [owner, *network.relays]:
        node.kill()
    arguments = ["undo", "--yes", "--data-dir", str(owner.data_directory)]
    result = subprocess.run([find_binary("tangle"), *arguments], capture_output=True, text=True)
    require(
        result.returncode == 1 and "could not be synced" in result.stderr,
        f"without relays, undo --yes exited {result.returncode} with {(result.stdout + result.stderr).strip()!r}",
    )
    for node in [*network.relays, owner]:
        node.start()
    wait_until(lambda: owner.get_status()["is_current"], "setup: the owner is current", 60)
    run_command("tangle", *arguments)
    text = owner.call("GET", f"/posts/{post}")["text"]
    require(text == "honest text", f"after undo --yes with relays, the post reads {text!r}")
