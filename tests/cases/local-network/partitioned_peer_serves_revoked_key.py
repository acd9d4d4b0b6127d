# Expected failure: the revoked key read a post
"""A member that cannot reach the relays serves a key whose revocation it has not received.

Steps: a member goes offline. The owner revokes a laptop, and the relays confirm that. The member posts, and the laptop
syncs with it directly.
Expected: the laptop gets no post that was published after the confirmation.
--control lets the member receive the revocation first.
"""

import contextlib
import sys

from harness import ApiError, Network, require, wait_for_convergence

with Network(3) as network:
    phone, member = network.create_person("Owner"), network.create_person("Member")
    laptop, feed = network.link_device(phone), phone.create_feed("Garden")
    phone.add_members(feed, [member])
    wait_for_convergence(feed, [phone, member, laptop])
    laptop.set_online(False)
    member.set_online("--control" in sys.argv)
    require(phone.call("DELETE", f"/devices/{laptop.key}")["is_confirmed"], "setup: the revocation is not confirmed")
    if "--control" in sys.argv:
        wait_for_convergence(feed, [phone, member])
    member.publish_post(feed, "after the confirmation")
    with contextlib.suppress(ApiError):
        laptop.sync_with(member)
    texts = [post["text"] for post in laptop.read_timeline(feed)]
    require("after the confirmation" not in texts, "the revoked key read a post from after its confirmed revocation")
