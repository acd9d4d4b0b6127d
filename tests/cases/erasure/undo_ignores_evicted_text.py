# Requires: TANGLE_RELEASED_BINARY
"""`tangle undo --yes` never reverts a thief's edit on a device whose storage budget has evicted the earlier text.

Steps: 3 relays. A laptop saves a post of 500 bytes and 300 later posts. The phone of the same person has a storage
budget, and evicts the old texts, as 5e1c89f8 does. It is then upgraded. The stolen laptop edits the post. The phone revokes it, and runs `tangle undo
--yes` three times while it is online and current, reading the post and its page in between.
Expected: the original text, which all homes have, is fetched and shown again.
With the bug: exit 0 and "Undid 1 change. ... Repeat this command when it is online." each time; the thief's text
stays. Removing the budget does not help either.
--control: no storage budget.
"""

import os
import sys
import time

from harness import Network, run_command, wait_for_convergence, wait_until
from releases import use_released_binary

os.environ.update(TANGLE_NO_DISCOVERY="true", TANGLE_LISTEN="127.0.0.1:0")

ORIGINAL_TEXT = "o" * 500

with Network(3) as network:
    with use_released_binary():
        phone = network.create_person("Wu Lin")
    laptop = network.link_device(phone)
    feed = phone.create_feed("Garden")
    wait_until(lambda: laptop.get_feed(feed)["role"], "the laptop has the feed")
    post_id = laptop.publish_post(feed, ORIGINAL_TEXT, wait_saved=True)
    laptop.publish_backlog(feed, 300)
    wait_until(lambda: phone.get_feed(feed)["post_count"] == 301, "the phone has all posts")
    if "--control" not in sys.argv:
        phone.call("PATCH", "/storage", {"budget_bytes": 100_000})
        time.sleep(2)
        wait_until(lambda: not phone.call("GET", "/storage")["is_evicting"], "the eviction ends", 30)
    phone.kill()
    phone.start()

    laptop.call("PATCH", f"/posts/{post_id}", {"text": "thief"})
    wait_until(lambda: not laptop.get_status()["unsaved_count"], "the edit is saved")
    wait_for_convergence(feed, [phone, laptop])
    phone.call("DELETE", f"/devices/{laptop.key}")

    for attempt in range(3):
        output = run_command("tangle", "undo", "--yes", "--data-dir", phone.data_directory)
        time.sleep(2)
        phone.call("GET", f"/feeds/{feed}/posts?limit=5")
        text = phone.call("GET", f"/posts/{post_id}")["text"]
        print(f"attempt {attempt}: {output.splitlines()[-1]!r}; text {text[:10]!r}")
        if text == ORIGINAL_TEXT:
            sys.exit(0)
        phone.call("PATCH", "/storage", {"budget_bytes": 0})
    sys.exit("the thief's text is still shown; expected the original text")
