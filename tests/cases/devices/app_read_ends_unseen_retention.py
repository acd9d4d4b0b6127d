"""A bot's read counts as the user's having seen a thief's deletion, so the last copy of a saved post is erased.

Steps, with a retention period of 2 s instead of 7 days: a stolen laptop deletes the person's oldest post. A bot beside
the phone's daemon lists one post with its app token, as examples/python/bot.py does on its first run. The person reads
only the newest post, with `tangle log -n 1`. After the period they revoke the laptop, and run `tangle undo --yes`.
--control leaves out the bot's request.
Expected (docs/guide/erasure.md): the phone's period starts only once the person has seen the deletion, so the
post returns.
Actual: the undo fails, because no relay or device retains the text.
"""

import sys
import time
import urllib.request

from command_line import run_json, run_tangle
from devices import get_post
from harness import Network, require, wait_until

RETENTION_S = 2

with Network(3) as network:
    for relay in network.relays:
        relay.kill()
        with open(relay.arguments[-1], "a") as config_file:
            config_file.write(f"\n[limits]\nretention_seconds = {RETENTION_S}\n")
        relay.start()
    phone = network.create_person("Ana")
    feed = phone.create_feed("Garden")
    laptop = network.link_device(phone)
    phone.call("PATCH", "/storage", {"retention_s": RETENTION_S})
    token = run_json(phone.data_directory, "app", "add", "bot", "--feed", feed)["token"]
    old_post, new_post = (phone.publish_post(feed, text, wait_saved=True) for text in ("old text", "new text"))
    wait_until(lambda: bool(get_post(laptop, new_post)), "the laptop has both posts")
    laptop.call("DELETE", f"/posts/{old_post}")
    wait_until(lambda: get_post(phone, old_post)["state"] == "deleted", "the phone has the deletion")

    if "--control" not in sys.argv:
        url = f"{phone.api['url']}/v1/feeds/{feed}/posts?limit=1"
        request = urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"})
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request).close()
    printed_ids = [post["id"] for post in run_json(phone.data_directory, "log", feed, "-n", 1)["posts"]]
    require(printed_ids == [new_post], f"setup: log printed {printed_ids}")
    time.sleep(4 * RETENTION_S)

    phone.call("DELETE", f"/devices/{laptop.key}")
    result = run_tangle(phone, "undo", "--yes")
    state = get_post(phone, old_post)["state"]
    require(state == "original", f"the post that the user never saw as deleted is lost: {state}; {result.stderr}")
