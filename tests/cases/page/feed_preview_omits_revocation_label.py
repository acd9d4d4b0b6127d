# Expected failure: the preview .* has no label
# Requires: chromium
"""The list of feeds previews a revoked device's late post without the label that the timeline shows.

Steps: the owner revokes a stolen laptop that is offline. The laptop publishes a post, and connects. The owner opens the
page, without selecting the feed.
Expected: the preview is marked as concurrent with a revocation or is omitted, or a banner tells of the post.
Actual: the preview shows the thief's text as the owner's, and there is no banner.
With --control, the laptop stays offline.
"""

import re
import sys

from devices import get_post, wait_until_saved
from devtools import Browser
from harness import Network, require, wait_until
from lan import poll_until

IS_CONTROL = "--control" in sys.argv

with Network(3) as network, Browser(network.directory / "profile") as browser:
    phone = network.create_person("Owner")
    feed = phone.create_feed("Garden")
    phone.publish_post(feed, "Tomatoes are in", wait_saved=True)
    laptop = network.link_device(phone)
    wait_until(lambda: laptop.get_feed(feed)["post_count"] == 1, "setup: the laptop has the feed", 60)
    wait_until_saved(phone, laptop)
    laptop.set_online(False)
    phone.call("DELETE", f"/devices/{laptop.key}")
    wait_until_saved(phone)
    post_id = laptop.publish_post(feed, "Send me money")
    if not IS_CONTROL:
        laptop.set_online(True)
        wait_until(lambda: get_post(phone, post_id).get("text"), "setup: the late post arrives", 60)
        require(get_post(phone, post_id)["concurrent_with_revocation"], "setup: the API does not label the post")
    browser.open_tab(phone.api["url"] + phone.call("POST", "/web-logins")["path"])
    entry = f'.feeds [data-key="{feed}"]'
    wait_until(lambda: browser.find_element(entry), "setup: the page lists the feed", 60)
    preview = browser.evaluate_script(f"document.querySelector({entry!r}).textContent")
    is_labelled = re.search("revo|stolen", preview, re.IGNORECASE) or browser.find_element(f"{entry} .warning")
    has_banner = "[...document.querySelectorAll('.banner')].some((banner) => /revo|stolen/i.test(banner.innerText))"
    require(
        "Send me money" not in preview
        or is_labelled
        or poll_until(lambda: browser.evaluate_script(has_banner), 3) is not None,
        f"the preview {preview!r} has no label, and no banner tells of the revoked device's post",
    )
