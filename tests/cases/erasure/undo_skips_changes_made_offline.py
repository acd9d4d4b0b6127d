# Requires: faketime
"""`tangle undo` denies a thief's changes that arrived today, if the stolen device signed them over 7 days ago.

Steps: 3 relays. Nine days ago (the processes run under libfaketime) a stolen laptop, offline, deleted one saved
post and edited another. Today it connects, and the changes take effect. The phone revokes it at once, and runs
`tangle undo --yes`.
Expected (docs/specification/erasure.md: the period starts at the commit, "whatever time the change claims"): both
changes are undone. With the bug: exit 0, "No revoked device or admin has a change in effect that you can undo."; both
changes stay in effect.
--control: the changes are 2 days old.
"""

import os
import subprocess
import sys
import time

from harness import Network, run_command, wait_for_convergence, wait_until

os.environ.update(TANGLE_NO_DISCOVERY="true", TANGLE_LISTEN="127.0.0.1:0")

library = subprocess.run(
    ["faketime", "-f", "+0", "printenv", "LD_PRELOAD"], capture_output=True, text=True
).stdout.strip()
offset = "-2d" if "--control" in sys.argv else "-9d"
past_environment = {"LD_PRELOAD": library, "FAKETIME": offset, "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
os.environ.update(past_environment)

with Network(3) as network:
    phone = network.create_person("Author")
    laptop = network.link_device(phone)
    feed = phone.create_feed("Garden")
    post_ids = [phone.publish_post(feed, "saved text", wait_saved=True) for _ in range(2)]
    wait_for_convergence(feed, [phone, laptop])
    laptop.set_online(False)
    laptop.call("DELETE", f"/posts/{post_ids[0]}")
    laptop.call("PATCH", f"/posts/{post_ids[1]}", {"text": "thief"})

    for name in past_environment:
        del os.environ[name]
    for node in network.devices + network.relays:
        node.kill()
    for node in network.relays + network.devices:
        node.start()
    laptop.set_online(True)
    wait_until(lambda: phone.call("GET", f"/posts/{post_ids[1]}")["text"] == "thief", "the changes arrive", 20)
    phone.call("DELETE", f"/devices/{laptop.key}")
    output = run_command("tangle", "undo", "--yes", "--data-dir", phone.data_directory)
    time.sleep(2)
    texts = [phone.call("GET", f"/posts/{post_id}")["text"] for post_id in post_ids]
    print(f"undo printed {output.splitlines()[-1]!r}; texts {texts}, expected 'saved text' twice")
    sys.exit(texts != ["saved text"] * 2)
