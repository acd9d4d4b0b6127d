"""`device revoke --cascade` does not mention the changes of the keys and admins that the cascade revokes.

Steps: a stolen manage device links a second device, which edits a post, and adds an admin, who removes another post. The owner
revokes the stolen device with a cascade.
Expected: the command says that changes stay in effect and names `tangle undo`, as it does for the subject's own changes.
With the bug: it says nothing, although `tangle undo` lists two.
--control lets the stolen device make the changes itself.
"""

import subprocess
import sys

from harness import Network, find_binary, require, wait_for_convergence

with Network(3) as network:
    owner, accomplice = network.create_person("Wu"), network.create_person("Mallory")
    feed = owner.create_feed("Garden")
    posts = [owner.publish_post(feed, "honest text", wait_saved=True) for _ in range(2)]
    stolen_device = network.link_device(owner, "manage")
    added_device = network.link_device(stolen_device)
    stolen_device.add_members(feed, [accomplice], "admin")
    devices = [owner, accomplice, stolen_device, added_device]
    wait_for_convergence(feed, devices, 30)
    editor, remover = [stolen_device] * 2 if "--control" in sys.argv else [added_device, accomplice]
    editor.call("PATCH", f"/posts/{posts[0]}", {"text": "text of the thief"})
    remover.call("POST", f"/posts/{posts[1]}/removals")
    wait_for_convergence(feed, devices, 30)
    arguments = ["device", "revoke", stolen_device.key, "--cascade", "--data-dir", owner.data_directory]
    result = subprocess.run([find_binary("tangle"), *arguments], capture_output=True, text=True, check=True)
    change_count, output = (
        len(owner.call("GET", "/revoked-changes")["changes"]),
        " ".join((result.stdout + result.stderr).split()),
    )
    require(
        "tangle undo" in output,
        f"{change_count} changes stay in effect, and the command printed only {output.strip()!r}",
    )
