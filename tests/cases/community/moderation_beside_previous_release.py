# Requires: TANGLE_PREVIOUS_BINARY
"""An owner moderates by the command line, beside relays and devices of the previous release.

Steps: an admin, a member and two newcomers run the previous release. The owner issues an invite that needs an approval,
and decides without a daemon. In a feed of each post format, a spammer's posts are reported, purged and restored.
Expected: the old admin admits nobody. The old newcomers get the role and a refusal. The old member erases and restores
the posts, and has the owner's digest.
"""

import time
from collections import Counter
from contextlib import ExitStack

from harness import Device, Network, require, wait_for_convergence, wait_until
from releases import use_previous_release

from community import has_text_on_relays, run_tangle

SPAM_POST_COUNT = 1000


def get_join_state(device: Device) -> tuple[str, str | None]:
    join = device.call("GET", "/joins")["joins"][0]
    return join["state"], join["cause"]


def count_states(device: Device, feed: str) -> Counter[str]:
    return Counter(post["state"] for post in device.call("GET", f"/feeds/{feed}/posts?limit=1000")["posts"])


def check_approvals(owner: Device, feed: str, neighbor: Device, stranger: Device) -> None:
    ticket = run_tangle(owner, "feed", "invite", feed, "--uses", "5", "--needs-approval")["ticket"]
    owner.kill()
    for newcomer in neighbor, stranger:
        newcomer.call("POST", "/joins", {"ticket": ticket})
    # An admin's device that knew the invite would answer within its standby delay.
    time.sleep(5)
    require(get_join_state(neighbor) == ("pending", None), "the previous release answers the invite")
    names = sorted(
        request["name"].split(" #")[0] for request in run_tangle(owner, "feed", "requests", feed)["requests"]
    )
    require(names == ["Stranger", "吴林"], f"the requests are from {names}")
    run_tangle(owner, "feed", "approve", feed, "吴林")
    run_tangle(owner, "feed", "decline", feed, "Stranger")
    wait_until(lambda: get_join_state(neighbor) == ("joined", None), "the approved newcomer joins")
    wait_until(lambda: get_join_state(stranger) == ("refused", "invite_withdrawn"), "the declined request ends")
    owner.start()


def check_purge(owner: Device, feed: str, spammer: Device, reporter: Device, member: Device) -> None:
    spammer.publish_backlog(feed, SPAM_POST_COUNT)
    wait_for_convergence(feed, [owner, spammer, reporter, member], 30)
    run_tangle(reporter, "report", spammer.read_post_ids(feed)[0], "卖假药")
    wait_until(lambda: len(run_tangle(owner, "feed", "reports", feed)["reports"]) == 1, "the owner has the report")
    change = run_tangle(owner, "feed", "revoke", feed, "Spammer", "--remove-posts")
    require(change["removed_post_count"] == SPAM_POST_COUNT, f"the purge gives {change}")
    wait_until(lambda: count_states(member, feed) == {"removed": SPAM_POST_COUNT}, "the member erases the posts", 30)
    require(run_tangle(owner, "feed", "reports", feed)["reports"] == [], "the report of a removed post stays")
    result = run_tangle(owner, "feed", "reinstate", feed, "Spammer")
    require(result == {"restored_post_count": SPAM_POST_COUNT, "missing_post_count": 0}, f"the undo gives {result}")
    wait_until(lambda: count_states(member, feed) == {"original": SPAM_POST_COUNT}, "the member has the texts", 30)
    wait_for_convergence(feed, [owner, spammer, reporter, member], 30)


def main() -> None:
    with ExitStack() as stack:
        with use_previous_release():
            network = stack.enter_context(Network(3))
            admin, neighbor, stranger = (network.create_person(name) for name in ("Admin", "吴林", "Stranger"))
        owner, spammer, reporter = (network.create_person(name) for name in ("Owner", "Spammer", "Reporter"))
        feed = owner.create_feed("Garden")
        owner.add_members(feed, [admin], "admin")
        owner.add_members(feed, [spammer, reporter])
        check_approvals(owner, feed, neighbor, stranger)
        check_purge(owner, feed, spammer, reporter, neighbor)
        require(not has_text_on_relays(network, "卖假药"), "a relay has the reason")
    with Network(3) as network:
        owner, spammer, member = (network.create_person(name) for name in ("Owner", "Spammer", "Member"))
        feed = owner.call("POST", "/feeds", {"name": "Garden", "format": 2})["id"]
        owner.add_members(feed, [spammer, member])
        check_purge(owner, feed, spammer, member, member)


if __name__ == "__main__":
    main()
