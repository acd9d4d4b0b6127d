"""One command blocks an identity or a feed, also on a relay that is down, has a new disk or joins later.

Steps: 3 relays. Relay 2 is down while the operator blocks a spammer and a feed. It returns with an empty disk, the
operator key is replaced, and a fourth relay joins. Each of the two then runs alone.
The operator unblocks both.
Expected: each refusal names the block, the later relays list both blocks, other feeds keep working, and after the unblock
the refused posts are saved.
"""

import time

from harness import Network, Node, allocate_address, require, wait_until

from admission import run_operator_command, wait_for_refusal, wait_until_saved

with Network(3) as network:
    owner, spammer = network.create_person("Owner"), network.create_person("Spammer")
    garden, market = owner.create_feed("Garden"), owner.create_feed("Market")
    owner.add_members(garden, [spammer])
    for device in [owner, spammer]:
        device.publish_post(garden, "before", wait_saved=True)
    network.relays[2].wipe()
    result = run_operator_command(network, "block", "identity", spammer.identity[:10])
    require(result == {"confirmed_count": 2, "relay_count": 3}, f"block printed {result}")
    run_operator_command(network, "block", "feed", market)
    wait_for_refusal(spammer, f"blocked identity {spammer.identity}", "unblock")
    spammer.publish_post(garden, "spam")
    for _ in range(30):
        time.sleep(0.1)
        require(bool(spammer.get_status()["relay_refusal"]), "the relay that is down conceals the refusal")
    wait_for_refusal(owner, f"blocked feed {market}", "unfollow")
    owner.publish_post(market, "offer")
    owner.publish_post(garden, "after", wait_saved=True)

    network.relays[2].start()
    run_operator_command(network, "status", "--wait", "30s")
    run_operator_command(network, "create-key", "operator", "--output-dir", network.directory / "new-key")
    (network.directory / "new-key/operator.key").replace(network.directory / "config/operator.key")
    config = run_operator_command(network, "add-relay", allocate_address())["config"]
    network.relays.append(Node(network.directory / "relay-3", ["relay", "--config", config]))
    network.relays[3].start()
    run_operator_command(network, "status", "--wait", "30s")
    for running_relay in network.relays[2:]:
        for relay in network.relays:
            relay.kill()
        running_relay.start()
        policy = run_operator_command(network, "policy")
        blocks = policy["blocked_identities"], policy["blocked_feeds"]
        require(blocks == ([spammer.identity], [market]), f"{running_relay.data_directory.name} lists {blocks}")
    for relay in network.relays[:3]:
        relay.start()
    wait_until(lambda: owner.get_status()["is_connected"], "the owner is connected", 20)
    owner.publish_post(garden, "after the restart", wait_saved=True)
    require("spam" not in [post["text"] for post in owner.read_timeline(garden)], "the spam was delivered")
    require(owner.get_status()["unsaved_count"] == 1, "the post in the blocked feed was saved")

    run_operator_command(network, "unblock", "identity", spammer.identity)
    run_operator_command(network, "unblock", "feed", market)
    wait_until_saved(spammer, "the unblocked identity", 40)
    wait_until_saved(owner, "the unblocked feed", 40)
    wait_until(lambda: not owner.get_status().get("relay_refusal"), "the status no longer names the block")
    require(not run_operator_command(network, "policy")["blocked_feeds"], "the feed is still listed")
