# Variants: --removal
"""The homes erase what a thief deleted although the key was revoked in time, if the victim has no role in the feed.

Steps: 14 relays with `retention_seconds = 15` in place of 7 days. The victim's only device has a saved post in each
of 12 feeds. The thief deletes those posts and leaves the feeds. With --removal, the owner removes the victim's
identity instead. The victim recovers with the 24 words at once, which revokes the stolen key. After the retention
period the owner grants the roles again, and the victim runs `tangle undo --yes`.
Expected: "Revoking a key suspends the expiry of everything that they deleted", so all 12 texts return.
With the bug: most stay `missing` for good. Only a home that also stores the victim's identity log has suspended the
expiry.
--control: the victim keeps the roles.
"""

import re
import signal
import sys
import time

from devices import create_device
from harness import Network, run_command, wait_until

RETENTION_SECONDS = 15


with Network(14) as network:
    for index, relay in enumerate(network.relays):
        path = network.directory / "config" / f"relay-{index}.toml"
        config, setting = path.read_text(), f"[limits]\nretention_seconds = {RETENTION_SECONDS}\n"
        config, replaced_count = re.subn(r"(?m)^\[limits\]\n", setting, config)
        path.write_text(config if replaced_count else f"{config}\n{setting}")
        relay.process.send_signal(signal.SIGHUP)
    owner = network.create_person("Owner")
    stolen, created = create_device(network, "--name", "Victim")
    feeds, post_ids = [owner.create_feed(f"Feed {index}") for index in range(12)], []
    for feed in feeds:
        owner.add_members(feed, [stolen])
        post_ids.append(stolen.publish_post(feed, "saved text", wait_saved=True))
    time.sleep(1)

    deletion_time = time.monotonic()
    for post_id in post_ids:
        stolen.call("DELETE", f"/posts/{post_id}")
    wait_until(lambda: not stolen.get_status()["unsaved_count"], "the deletions are saved")
    for feed in feeds if "--control" not in sys.argv else []:
        if "--removal" in sys.argv:
            owner.call("POST", f"/feeds/{feed}/revocations", {"identities": [stolen.identity]})
        else:
            stolen.call("POST", f"/feeds/{feed}/leave")
    wait_until(lambda: not stolen.get_status()["unsaved_count"], "the thief's posts are saved")
    stolen.kill()

    recovered, _ = create_device(network, "--recover", stdin=created["recovery_phrase"])
    wait_until(lambda: not recovered.get_status()["unsaved_count"], "the revocation is saved")
    print(f"the key was revoked {time.monotonic() - deletion_time:.1f} s into a retention of {RETENTION_SECONDS} s")
    time.sleep(RETENTION_SECONDS + 4)
    for feed in feeds:
        owner.add_members(feed, [recovered])
    wait_until(lambda: recovered.get_status()["is_current"], "the recovered device is current")
    time.sleep(3)
    print(run_command("tangle", "undo", "--yes", "--data-dir", recovered.data_directory).splitlines()[-1])
    time.sleep(3)
    states = [owner.call("GET", f"/posts/{post_id}")["state"] for post_id in post_ids]
    print(f"states: {states}; expected all 'original'")
    sys.exit(set(states) != {"original"})
