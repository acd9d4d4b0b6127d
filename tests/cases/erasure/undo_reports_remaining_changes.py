# Requires: TANGLE_RELEASED_BINARY
"""`tangle undo --json --yes` reports success while a thief's edit stays in effect.

Steps: a stolen laptop edits a long saved post. The phone runs 5e1c89f8, which evicts its person's texts too. It unfollows the
feed, is upgraded, and revokes the laptop.
It runs `undo --json --yes` offline, and then online.
Expected: offline it fails, and its JSON names the edit and the feed. Online it fetches the text and sets the edit back.
"""

import json
import os
import subprocess

from harness import Network, find_binary, require, wait_for_convergence, wait_until
from releases import use_released_binary

os.environ.update(TANGLE_NO_DISCOVERY="true", TANGLE_LISTEN="127.0.0.1:0")

ORIGINAL_TEXT = "o" * 5000


def run_undo() -> tuple[int, dict]:
    command = [find_binary("tangle"), "--data-dir", str(phone.data_directory), "undo", "--json", "--yes"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=120)
    return result.returncode, json.loads(result.stdout.splitlines()[0])


with Network(3) as network:
    owner = network.create_person("Owner")
    with use_released_binary():
        phone = network.create_person("Author")
    laptop = network.link_device(phone)
    feed = owner.create_feed("Garden")
    owner.add_members(feed, [phone])
    wait_until(lambda: laptop.get_feed(feed)["role"], "the laptop has the feed")
    post_id = laptop.publish_post(feed, ORIGINAL_TEXT, wait_saved=True)
    laptop.call("PATCH", f"/posts/{post_id}", {"text": "thief"})
    wait_until(lambda: not laptop.get_status()["unsaved_count"], "the edit is saved")
    wait_for_convergence(feed, network.devices)
    phone.call("DELETE", f"/feeds/{feed}/subscription")
    wait_until(lambda: not phone.call("GET", "/storage")["is_evicting"], "the eviction ends", 30)
    phone.kill()
    phone.start()
    phone.call("DELETE", f"/devices/{laptop.key}")

    phone.set_online(False)
    exit_code, output = run_undo()
    require(exit_code != 0 and len(output["changes"]) == 1, f"offline: exit code {exit_code}, {output}")
    require(output["reversal"]["remaining_ids"] == [output["changes"][0]["id"]], f"offline: {output}")
    require(output["unsynced_feeds"] == [feed], f"offline: {output}")

    phone.set_online(True)
    exit_code, output = run_undo()
    require(exit_code == 0 and output["reversal"]["change_count"] == 1, f"online: exit code {exit_code}, {output}")
    wait_until(
        lambda: owner.call("GET", f"/posts/{post_id}")["text"] == ORIGINAL_TEXT, "the owner has the earlier text"
    )
