# Expected failure: \d+ of 40 posts stay unread
# Requires: chromium
"""Posts that arrived out of display order stay unread if a person reads them in order on two devices.

Steps: two people take turns to write 20 posts each, one of them offline. Once all have arrived, a reader scrolls
through the first half on one device, closes that page, and scrolls through the second half on another device.
Expected: no post is unread.
Actual: the offline author's posts stay unread, since devices share only a marker that moves in arrival order.
With --control, both authors are online.
"""

import sys
import time

from devices import get_post
from devtools import Browser
from harness import Network, require, wait_until
from lan import poll_until

IS_CONTROL = "--control" in sys.argv


def read_posts(device, indexes: range) -> None:
    browser.open_feed(device, feed)
    count_articles = "document.querySelectorAll('article').length"
    wait_until(lambda: browser.evaluate_script(count_articles) == 40, "setup: the page has 40 posts", 60)
    for index in indexes:
        browser.evaluate_script(f"document.querySelectorAll('article')[{index}].scrollIntoView({{block: 'center'}})")
        # The scroll event is dispatched before the next animation frame.
        browser.evaluate_script("new Promise((resolve) => requestAnimationFrame(() => requestAnimationFrame(resolve)))")


def get_unread_count() -> int:
    return laptop.get_feed(feed)["unread_count"]


with Network(3) as network, Browser(network.directory / "profile") as browser:
    first, second, phone = (network.create_person(name) for name in ("First", "Second", "Reader"))
    feed = first.create_feed("Garden")
    first.add_members(feed, [second, phone])
    laptop = network.link_device(phone)
    wait_until(lambda: laptop.get_feed(feed)["role"], "setup: the laptop has the feed", 60)
    second.set_online(IS_CONTROL)
    for index in range(20):
        for author in (first, second):
            post_id = author.publish_post(feed, f"post {index}")
            for device in (phone, laptop) if IS_CONTROL or author is first else ():
                wait_until(lambda: get_post(device, post_id), "setup: the post arrives", 60)
            time.sleep(0.002)
    second.set_online(True)
    for device in (phone, laptop):
        wait_until(lambda: device.get_feed(feed)["unread_count"] == 40, "setup: 40 posts are unread", 60)
    read_posts(phone, range(20))
    wait_until(lambda: get_unread_count() <= 30, "setup: the laptop has the phone's marker", 60)
    browser.call_method("Page.navigate", url="about:blank")
    wait_until(lambda: not browser.find_element("article"), "setup: the phone's page closes", 60)
    read_posts(laptop, range(20, 40))
    poll_until(lambda: get_unread_count() == 0, 8)
    unread_count = get_unread_count()
    require(unread_count == 0, f"{unread_count} of 40 posts stay unread, although each was on a screen")
