# Variants: --removed
"""One stranded post that can no longer be signed makes every `doctor --repair` fail, for all later posts.

Steps: offline, a device publishes in two feeds, and damage destroys both copies of its first unsaved post in each.
The feed with the lower ID also has a stranded post of an app. Revoke that app, and run
`doctor --repair --resend all` twice.
Expected: the device's own intact posts of both feeds are signed again and reach the owner.
With the bug: each run exits 1 with "key ... was revoked", and those posts stay hidden and unsaved.
--removed removes the person from the first feed instead, and expects the second feed's post.
--control revokes nothing.
"""

import base64
import os
import sys
import time

from bad_sector import find_sector, zero_sector
from harness import Network, require, wait_until
from repair import destroy_copies, run_repair

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")

with Network(3) as network:
    owner, writer = network.create_person("Owner"), network.create_person("Writer")
    feeds = [owner.create_feed(name, is_public=True) for name in ("Garden", "Kitchen")]
    feeds.sort(key=lambda feed: base64.b32decode(feed[:16].upper()))
    for feed in feeds:
        owner.add_members(feed, [writer])
        writer.publish_post(feed, "saved post", wait_saved=True)
    app = writer.call("POST", "/apps", {"name": "bot", "feeds": feeds[:1]})
    wait_until(lambda: writer.get_status()["unsaved_count"] == 0, "setup: the app's key is saved")

    writer.set_online(False)
    lost_texts = {feed: os.urandom(1000).hex() for feed in feeds}
    for feed, text in lost_texts.items():
        writer.publish_post(feed, text)
    device_token, writer.api["token"] = writer.api["token"], app["token"]
    writer.publish_post(feeds[0], "app post")
    writer.api["token"] = device_token
    for feed in feeds:
        writer.publish_post(feed, "intact post")
    writer.process.terminate()
    writer.process.wait()
    destroy_copies(writer.data_directory)
    for text in lost_texts.values():
        zero_sector(*find_sector(writer.data_directory, text))

    writer.start()
    writer.set_online(True)
    if "--removed" in sys.argv:
        owner.call("POST", f"/feeds/{feeds.pop(0)}/revocations", {"identities": [writer.identity]})
    elif "--control" not in sys.argv:
        writer.call("DELETE", f"/apps/{app['key']}")
    for _ in range(2):
        time.sleep(2)
        report = run_repair(writer.data_directory, "--resend", "all")
    time.sleep(2)
    missing_count = sum("intact post" not in [post["text"] for post in owner.read_timeline(feed)] for feed in feeds)
    require(missing_count == 0, f"{missing_count=}, the repair reported {report}")
