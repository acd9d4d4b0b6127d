"""After a cascade, `feed restore --all` grants a person whom the thief's own admin added, without asking.

Steps: a stolen device makes the thief's identity an admin. That admin, offline, grants Mallory. The owner's cascade
removes the admin, who then connects. The owner's status warns of a lapsed role; the owner runs `feed restore --all`
without a terminal.
Expected: Mallory is skipped, as a thief's addition.
With the bug: Mallory is a writer, and reads a post from after the cascade.
--control has the stolen device sign Mallory's grant.
"""

import sys
import time

from harness import Network, require, wait_until
from roles import run_cli, wait_for_role

IS_CONTROL = "--control" in sys.argv


with Network(3) as network:
    owner, member = network.create_person("Wu"), network.create_person("Mallory")
    feed = owner.create_feed("Garden")
    stolen_device = network.link_device(owner)
    accomplice = network.create_person("Accomplice")
    wait_for_role(stolen_device, feed, owner, "owner")
    stolen_device.add_members(feed, [accomplice], "admin")
    wait_for_role(owner, feed, accomplice, "admin")
    issuer = stolen_device if IS_CONTROL else accomplice
    issuer.set_online(False)
    issuer.grant_role(feed, [member])
    run_cli(owner, "device", "revoke", stolen_device.key, "--cascade")
    owner.publish_post(feed, "after the cascade", wait_saved=True)
    issuer.set_online(True)
    wait_until(lambda: owner.call("GET", f"/feeds/{feed}/lapsed-members")["members"], "setup: the late grant", 30)
    output = run_cli(owner, "feed", "restore", feed, "--all")
    member.follow_feed(feed)
    time.sleep(3)
    texts = [post["text"] for post in member.read_timeline(feed)] if member.get_feed(feed)["role"] else []
    require("Restored" not in output, f"Mallory was restored, and reads {texts}")
