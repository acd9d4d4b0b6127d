# Expected failure: the admin lists 2 reports
"""A member who reports the same post twice creates two open reports.

Steps: a member reports a post, and sends the same report again, as after the page's missing confirmation.
Expected: the admin lists one report.
Actual: the admin lists two, and has to dismiss each.
With --control, the member reports once.
"""

import contextlib
import sys

from devices import get_post
from harness import ApiError, Network, require, wait_until

with Network(3) as network:
    owner, author, reporter = (network.create_person(name) for name in ("Owner", "Author", "Reporter"))
    feed = owner.create_feed("Garden")
    owner.add_members(feed, [author, reporter])
    post_id = author.publish_post(feed, "advertisement")
    wait_until(lambda: get_post(reporter, post_id).get("text"), "setup: the reporter has the post", 60)
    reporter.call("POST", f"/posts/{post_id}/reports", {"reason": "spam"})
    if "--control" not in sys.argv:
        # A refusal of the repetition is correct too.
        with contextlib.suppress(ApiError):
            reporter.call("POST", f"/posts/{post_id}/reports", {"reason": "spam"})
    later_id = reporter.publish_post(feed, "after the reports")
    wait_until(lambda: get_post(owner, later_id).get("text"), "setup: the owner has the reporter's later post", 60)
    wait_until(lambda: owner.call("GET", f"/feeds/{feed}/reports")["reports"], "setup: the owner has a report", 60)
    report_count = len(owner.call("GET", f"/feeds/{feed}/reports")["reports"])
    require(report_count == 1, f"the admin lists {report_count} reports of one post by one member, expected 1")
