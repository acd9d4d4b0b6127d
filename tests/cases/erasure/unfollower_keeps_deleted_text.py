"""A member who has unfollowed a feed keeps a deleted short text on disk, and its API still returns it.

Steps: 3 relays, a public feed, so that the bytes can be searched for. A member has a post of 40 bytes and unfollows
the feed, which keeps the role. The author deletes the post. The member's daemon stays online for 65 s.
Expected: the text leaves members' disks within a minute. The exceptions name only former members.
With the bug: the text is in the member's store, and `GET /v1/posts/{id}` returns it as `original`.
--control: the member does not unfollow.
"""

import os
import sys
import time

from harness import Network, wait_for_convergence

with Network(3) as network:
    author, member = network.create_person("Author"), network.create_person("Member")
    feed = author.create_feed("Garden", is_public=True)
    author.add_members(feed, [member])
    text = os.urandom(20).hex()
    post_id = author.publish_post(feed, text, wait_saved=True)
    wait_for_convergence(feed, [author, member])
    if "--control" not in sys.argv:
        member.call("DELETE", f"/feeds/{feed}/subscription")
    time.sleep(1)
    author.call("DELETE", f"/posts/{post_id}")

    def has_text() -> bool:
        paths = [path for path in member.data_directory.rglob("*") if path.suffix in (".log", ".pack")]
        return any(text.encode() in path.read_bytes() for path in paths)

    deadline = time.monotonic() + 65
    while has_text() and time.monotonic() < deadline:
        time.sleep(1)
    if has_text():
        state = member.call("GET", f"/posts/{post_id}")["state"]
        sys.exit(f"the text is on the member's disk after 65 s, with the state {state!r}; expected it to be erased")
    print("the text is erased")
