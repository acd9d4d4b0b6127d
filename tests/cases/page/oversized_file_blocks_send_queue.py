# Requires: chromium browser-app
"""In the browser app, a file over 2 GiB is never refused, and blocks all later posts of its feed.

Steps: attach a sparse file of 2,200 MiB and send it. Send a text.
Expected: the file is refused for its size and can be discarded, and the text is published.
With the bug: both stay at "Sending…", with no reason and no Discard. --control attaches 101 MiB.
"""

import sys

from devtools import Browser, create_pairing_link, start_app_server
from harness import Network, wait_until

IS_CONTROL = "--control" in sys.argv

with Network(3) as network, Browser(network.directory / "profile") as browser:
    author = network.create_person("Author")
    feed = author.create_feed("Garden")
    origin = start_app_server()
    browser.open_tab(create_pairing_link(origin, author))
    browser.pair_device(feed)
    path = network.directory / "video.mkv"
    with path.open("wb") as file:
        file.truncate((101 if IS_CONTROL else 2200) << 20)
    browser.attach_file(path)
    browser.send_text("post with a file")
    browser.send_text("later post")
    wait_until(lambda: author.read_post_ids(feed), "the post after the oversized file is published", 40)
