# Variants: --unfollow
"""Leaving or unfollowing a feed evicts texts that no relay has yet.

Steps: without a relay connection, an author posts 500 bytes and syncs directly with a member. The post has
has_peer_copy. The author's device is lost. The member leaves the feed, or with --unfollow unfollows and follows it
again, and then connects to the relays. A third member reads the post.
Expected: the member keeps the text until the relays have it, and the third member reads it.
With the bug: only the header reaches the relays. The post has the state `missing` everywhere, and no copy of the
text is left.
--control neither leaves nor unfollows.
"""

import os
import sys
import time

from devices import get_post
from harness import Network, require, wait_for_convergence, wait_until

IS_CONTROL = "--control" in sys.argv


with Network(3) as network:
    reader, author, carrier = (network.create_person(name) for name in ("Reader", "Author", "Carrier"))
    feed = reader.create_feed("Garden")
    reader.add_members(feed, [author, carrier])
    reader.publish_post(feed, "first", wait_saved=True)
    wait_for_convergence(feed, [reader, author, carrier])
    author.set_online(False)
    carrier.set_online(False)
    text = os.urandom(250).hex()
    post_id = author.publish_post(feed, text)
    carrier.sync_with(author)
    require(get_post(carrier, post_id).get("text") == text, "setup: the direct sync did not carry the text")
    wait_until(lambda: get_post(author, post_id)["has_peer_copy"], "setup: has_peer_copy is true")
    author.wipe()
    if not IS_CONTROL and "--unfollow" in sys.argv:
        carrier.call("DELETE", f"/feeds/{feed}/subscription")
        time.sleep(4)
        carrier.follow_feed(feed)
    elif not IS_CONTROL:
        carrier.call("POST", f"/feeds/{feed}/leave")
        time.sleep(4)
    carrier.set_online(True)
    wait_until(lambda: get_post(reader, post_id), "the reader has the post's header", 20)
    wait_until(lambda: get_post(reader, post_id)["text"] == text, "the reader has the post's text", 15)
