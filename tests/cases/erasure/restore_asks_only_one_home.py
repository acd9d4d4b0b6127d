# Racy: the failure depends on timing
"""A restore fails although two homes retain the text, if the device's home was down when the post was deleted.

Steps: 3 relays. One is down while a post is saved and then deleted. It starts again, and the author's device comes
to use it as its gateway. All three relays run, and the device is current. The author restores the post.
Expected: the text returns within 10 s, since copies are left.
With the bug: `missing`. The two other homes erase their copies at the end of the retention period.
--control: that relay stays up.
"""

import sys
import time

from harness import Network, wait_until

with Network(3) as network:
    first, *others = network.relays
    author = network.create_person("Author")
    feed = author.create_feed("Garden")
    wait_until(lambda: author.get_status()["is_current"], "the author is current")
    if "--control" not in sys.argv:
        first.kill()
    post_id = author.publish_post(feed, "t" * 200, wait_saved=True)
    time.sleep(1)
    author.call("DELETE", f"/posts/{post_id}")
    wait_until(lambda: not author.get_status()["unsaved_count"], "the deletion is saved")
    if "--control" not in sys.argv:
        first.start()
    time.sleep(3)

    # Restarting the other two relays moves the device to the first one.
    for relay in others:
        relay.kill()
    time.sleep(3)
    for relay in others:
        relay.start()
    time.sleep(3)
    wait_until(lambda: author.get_status()["is_current"], "the author is current again")

    author.call("POST", f"/posts/{post_id}/restorations")
    time.sleep(10)
    state = author.call("GET", f"/posts/{post_id}")["state"]
    print(f"state {state!r}; expected 'original'")
    sys.exit(state != "original")
