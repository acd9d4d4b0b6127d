"""A request to join is granted although its key has been revoked, and that key then reads and writes the feed.

Steps: the admin is offline. Zhao's laptop asks to join, and is stolen. Zhao's phone revokes it, with
`is_confirmed`, and is switched off. The admin's daemon starts, connects to the relays, and posts. The laptop avoids
the relays, syncs directly with the admin, and posts.
Expected: the request is refused with `join_key_not_allowed` (docs/specification/invites.md), or the grant links the
revocation. With the bug: Zhao is granted the role on the identity log in the request. The laptop reads the post, and
its own is shown without a label.
--control has the admin withdraw the invite and run `feed grant`, which looks the identity log up.
"""

import os
import sys
import time

from devices import wait_until_saved
from harness import ApiError, Network, require

IS_CONTROL = "--control" in sys.argv
os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")


def main() -> None:
    with Network(3) as network:
        admin, phone = network.create_person("Wu"), network.create_person("Zhao")
        laptop = network.link_device(phone)
        feed = admin.create_feed("Garden")
        invite = admin.call("POST", f"/feeds/{feed}/invites", {})
        wait_until_saved(admin, phone, laptop)
        admin.set_online(False)
        laptop.call("POST", "/joins", {"ticket": invite["ticket"], "timeout_s": 2})
        wait_until_saved(laptop, phone)
        laptop.set_online(False)
        require(phone.call("DELETE", f"/devices/{laptop.key}")["is_confirmed"], "the revocation is not confirmed")
        wait_until_saved(phone)
        phone.kill()
        if IS_CONTROL:
            admin.call("DELETE", f"/feeds/{feed}/invites/{invite['id']}")
        admin.set_online(True)
        wait_until_saved(admin)
        if IS_CONTROL:
            admin.call("POST", f"/feeds/{feed}/grants", {"identities": [phone.identity], "role": "writer"})
        time.sleep(7)
        admin.publish_post(feed, "for members only", wait_saved=True)
        try:
            laptop.sync_with(admin)
            laptop.publish_post(feed, "from the thief")
            laptop.sync_with(admin)
        except ApiError:
            pass
        posts = laptop.read_timeline(feed) if laptop.get_feed(feed)["post_count"] else []
        is_read = any(post["text"] == "for members only" for post in posts)
        labels = [post["concurrent_with_revocation"] for post in admin.read_timeline(feed) if post["key"] == laptop.key]
        require(not is_read and not labels, f"the revoked key read the feed: {is_read}; its posts' labels: {labels}")


if __name__ == "__main__":
    main()
