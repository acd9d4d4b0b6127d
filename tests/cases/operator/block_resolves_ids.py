"""`network block` refuses an ID of the wrong kind, and the earlier ID of a converted feed stands for both of its IDs.

Steps: 5 relays. An owner converts a feed. The operator passes its ID as an identity's, and the owner's as a feed's. The
operator then blocks the feed by its earlier ID, and unblocks it by the later one.
Expected: the first commands fail and change nothing. The others apply to both IDs.
"""

from conversions import convert_feed
from harness import Network, require
from roster_forks import require_success, run_network_command

with Network(5) as network:
    directory, owner = network.directory / "config", network.create_person("Owner")
    earlier_id = owner.call("POST", "/feeds", {"name": "Market", "format": 1, "is_public": True})["id"]
    later_id = convert_feed(owner, earlier_id, [])
    owner.publish_post(later_id, "text", wait_saved=True)
    require_success(directory, "status", "--wait", "30s")
    policy = require_success(directory, "policy")
    for arguments in [("block", "identity", later_id), ("vouch", earlier_id), ("block", "feed", owner.identity)]:
        result = run_network_command(directory, *arguments)
        require(result.returncode != 0 and "nothing was changed" in result.stderr, f"{arguments}: {result.stderr}")
    require(require_success(directory, "policy") == policy, "a refused command has changed the policy")

    require_success(directory, "block", "feed", earlier_id)
    blocked_ids = require_success(directory, "policy")["blocked_feeds"]
    require(sorted(blocked_ids) == sorted([earlier_id, later_id]), f"the blocked feeds are {blocked_ids}")
    require_success(directory, "unblock", "feed", later_id)
    require(require_success(directory, "policy") == policy, "one of the feed's IDs stays blocked")
