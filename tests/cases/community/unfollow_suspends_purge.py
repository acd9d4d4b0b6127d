"""A purge removes no late post once its admin has unfollowed the feed, and nothing says so.

Steps: the owner runs `feed revoke --remove-posts`, and then unfollows the feed, which keeps the role. The spammer's
device connects, and uploads a post that it wrote offline. --control does not unfollow.
Expected: late posts are removed for 30 days, "unless the person gets a role again or you lose yours".
Actual: the other members go on showing the post, while the owner's daemon is online.
"""

import sys

from command_line import run_json
from devices import get_post, wait_until_saved
from harness import Network, wait_until

with Network(3) as network:
    owner, member, spammer = (network.create_person(name) for name in ("Owner", "Member", "Spammer"))
    feed = owner.create_feed("Garden")
    owner.add_members(feed, [member, spammer])
    wait_until_saved(owner, member, spammer)
    spammer.set_online(False)
    late_post = spammer.publish_post(feed, "late spam")
    run_json(owner.data_directory, "feed", "revoke", feed, spammer.identity, "--remove-posts")
    if "--control" not in sys.argv:
        run_json(owner.data_directory, "feed", "unfollow", feed)
    spammer.set_online(True)
    wait_until(lambda: bool(get_post(member, late_post)), "the member has the late post")
    wait_until(lambda: get_post(member, late_post)["state"] == "removed", "the late post is not removed", 15)
