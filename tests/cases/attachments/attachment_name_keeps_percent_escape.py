# Requires: chromium
"""A double quote in a file name becomes `%22` when the page uploads the file.

Steps: in Chromium, attach a file named `shelf 24" wide.txt` and send it. Read the post's attachment name.
Expected: the original name, or `_` for the quote as from the command line.
With the bug: `shelf 24%22 wide.txt`, for all members and in every download.
--control uses a name without a quote.
"""

import sys

from devtools import Browser
from harness import Network, require, wait_until

IS_CONTROL = "--control" in sys.argv


with Network(3) as network:
    author = network.create_person("Author")
    feed = author.create_feed("Garden")
    path = network.directory / ("shelf 24 wide.txt" if IS_CONTROL else 'shelf 24" wide.txt')
    path.write_text("measurements")
    with Browser(network.directory / "profile") as browser:
        browser.open_feed(author, feed)
        browser.send_file(path)
        wait_until(lambda: author.read_post_ids(feed), "the page posts the file")
    name = author.call("GET", f"/posts/{author.read_post_ids(feed)[0]}")["attachments"][0]["name"]
    require(name in (path.name, path.name.replace('"', "_")), f"name is {name!r}, expected {path.name!r}")
