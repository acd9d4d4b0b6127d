"""A name that differs from another only by a look-alike capital gets no suffix.

Steps: Zhao Min and a second writer post in one feed. The second writer takes each name of NAMES with `tangle name`.
A third member reads the timeline.
Expected: both authors get a suffix (docs/guide/web.md, Names).
With the bug: both are shown as "Zhao Min", without a suffix. --control uses a lowercase Cyrillic letter.
"""

import sys

from harness import Network, require, run_command, wait_until

NAMES = [
    "Zhao \N{CYRILLIC CAPITAL LETTER EM}in",
    "\N{GREEK CAPITAL LETTER ZETA}hao Min",
    "Zhao \N{GREEK CAPITAL LETTER MU}in",
]
if "--control" in sys.argv:
    NAMES = ["Zh\N{CYRILLIC SMALL LETTER A}o Min"]

with Network(3) as network:
    reader, author, namesake = (network.create_person(name) for name in ("Wu Lin", "Zhao Min", "Other"))
    feed = reader.create_feed("Garden")
    reader.add_members(feed, [author, namesake])
    for device in (author, namesake):
        device.publish_post(feed, "Hello", wait_saved=True)

    def list_author_names():
        return [post["author_name"] for post in reader.call("GET", f"/feeds/{feed}/posts")["posts"]]

    unsuffixed_count = 0
    for name in NAMES:
        run_command("tangle", "name", name, "--data-dir", namesake.data_directory)
        namesake.publish_post(feed, "Hello again", wait_saved=True)
        wait_until(lambda: any(shown.startswith(name) for shown in list_author_names()), "setup: the name arrives")
        shown_names = sorted(set(list_author_names()))
        print(ascii(shown_names))
        unsuffixed_count += not all("#" in shown for shown in shown_names)
    require(unsuffixed_count == 0, f"{unsuffixed_count} of {len(NAMES)} look-alike names have no suffix")
