# Expected failure: the page offers .*, but the API answers
# Requires: chromium
"""The page offers an admin to remove a senior admin, which the device then refuses.

Steps: the owner appoints an admin, who appoints a second one. The second opens "Members".
Expected: the first admin's row has no enabled "Remove" button and no role selector.
Actual: it has both, and the removal fails with an error that names two 52-character IDs.
With --control, the first admin looks at the second's row, and the removal succeeds.
"""

import sys

from devtools import Browser
from harness import ApiError, Network, require, wait_until
from purges import remove_member

IS_CONTROL = "--control" in sys.argv

with Network(3) as network, Browser(network.directory / "profile") as browser:
    owner, senior, junior = (network.create_person(name) for name in ("Owner", "Senior", "Junior"))
    feed = owner.create_feed("Garden")
    owner.add_members(feed, [senior], "admin")
    senior.add_members(feed, [junior], "admin")
    viewer, subject = (senior, junior) if IS_CONTROL else (junior, senior)
    browser.open_feed(viewer, feed)
    browser.click_button("Members", 60)
    row = f'dialog [data-key="{subject.identity}"]'
    wait_until(lambda: browser.find_element(row), "setup: the dialog lists the other admin", 60)
    controls = [name for name in ("select", "button.danger") if browser.find_element(f"{row} {name}:enabled")]
    try:
        remove_member(viewer, feed, subject, remove_posts=False)
    except ApiError as error:
        require(not controls, f"the page offers {controls}, but the API answers the removal with {error.status}")
