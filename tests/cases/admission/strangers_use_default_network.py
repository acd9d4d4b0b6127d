"""People for whom nobody has vouched can use a network with the default limits. Most other cases vouch for everybody.

Steps: 3 relays. A stranger pairs a laptop, invites a second stranger, posts a file, and deletes and restores that post.
The laptop is revoked, and each relay loses its disk in turn. A third stranger then reads with the others stopped.
Expected: every post is saved, the laptop is refused, the reader gets the posts, and all three are still not vouched for.
"""

import os

from harness import Network, require, wait_for_convergence, wait_until

from admission import run_operator_command, wait_until_saved
from community import run_tangle

with Network(3) as network:
    owner, reader = network.create_stranger("Owner"), network.create_stranger("Reader")
    feed = owner.create_feed("Garden")
    laptop = network.link_device(owner)
    ticket = owner.call("POST", f"/feeds/{feed}/invites", {"role": "writer"})["ticket"]
    member = network.start_device("--name", "Member", "--join", ticket)
    wait_until(lambda: member.get_feed(feed)["role"] == "writer", "the member has joined", 20)
    member.publish_post(feed, "hello", wait_saved=True)
    path = network.directory / "photo.bin"
    path.write_bytes(os.urandom(1 << 20))
    post = run_tangle(owner, "post", feed, "photo", "--attach", str(path), "--wait")["id"]
    owner.call("DELETE", f"/posts/{post}")
    wait_until_saved(owner, "the owner")
    owner.call("POST", f"/posts/{post}/restorations")
    owner.call("DELETE", f"/devices/{laptop.key}")
    wait_until(lambda: laptop.get_status()["is_revoked"], "the laptop knows of its revocation", 20)
    require(laptop.is_publish_refused(feed), "the revoked laptop posts")
    owner.grant_role(feed, [reader], "reader")
    wait_until_saved(owner, "the owner")
    wait_for_convergence(feed, [owner, member], 20)
    expected = owner.read_timeline(feed)
    require(sorted(post["text"] for post in expected) == ["hello", "photo"], f"the owner shows {expected}")
    for device in (owner, laptop, member, reader):
        device.kill()

    for relay in network.relays:
        run_operator_command(network, "status", "--wait", "1m")
        relay.wipe()
        relay.start()
    reader.start()
    reader.follow_feed(feed)
    wait_until(
        lambda: reader.get_feed(feed)["digest"] and reader.read_timeline(feed) == expected,
        "the reader has the posts",
        30,
    )
    for device in (owner, member, reader):
        require(not run_operator_command(network, "sponsors", device.identity)["is_vouched"], "somebody is vouched for")
