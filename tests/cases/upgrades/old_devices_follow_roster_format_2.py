# Requires: TANGLE_PREVIOUS_BINARY
"""Devices of the previous release keep working through weights, a new operator key and the replacement of every relay.

Steps: three relays and two devices run the previous release, and the relays are upgraded. The operator replaces its key, adds
three weighted relays and removes the first three. Devices of both releases then pair with each other, and one is upgraded.
Expected: a weight is refused before the upgrade, and `network status` names a relay that goes back. Every post is saved and read.
"""

import contextlib
import time

from harness import Network, Node, allocate_address, require, wait_until
from restores import use_previous_release
from roster_forks import require_success, run_network_command


def exchange_posts(author, reader):
    posts = {feed: author.publish_post(feed, "text", wait_saved=True) for feed in feeds}
    reader.set_online(False)
    reader.set_online(True)
    for feed, post in posts.items():
        wait_until(lambda feed=feed: reader.get_feed(feed).get("is_current"), "the feed is current", 30)
        require(post in reader.read_post_ids(feed), "a current feed lacks a saved post")


def restart_node(node):
    node.process.terminate()
    node.process.wait()
    node.start()


with contextlib.ExitStack() as stack:
    with use_previous_release():
        network = stack.enter_context(Network(3))
        author, reader = network.create_person("Author"), network.create_person("Reader")
    first, directory = network.directory / "config", network.directory / "second"
    feeds = [author.create_feed(f"feed {index}", True) for index in range(8)]
    for feed in feeds:
        reader.follow_feed(feed)
    addresses = [report["address"] for report in require_success(first, "status", "--wait", "30s")["relays"]]
    for relay in network.relays:
        refusal = run_network_command(first, "set-weight", addresses[0], "200")
        require("upgrade all relays first" in refusal.stderr, f"a relay cannot read the weight: {refusal.stderr}")
        restart_node(relay)
        require_success(first, "status", "--wait", "30s")
    require_success(first, "create-key", "operator", "--output-dir", directory)

    network.relays[0].wipe()
    with use_previous_release():
        network.relays[0].start()
    error = require_success(directory, "status")["relays"][0]["error"]
    require("upgrade or stop it" in str(error), f"the status does not name the earlier release: {error}")
    for relay in network.relays[1:]:
        relay.kill()
    time.sleep(1)
    wait_until(lambda: author.get_status()["is_connected"], "the author is connected to that relay")
    for relay in network.relays[1:]:
        relay.start()
    exchange_posts(author, reader)
    restart_node(network.relays[0])

    for weight in (200, 1000, 4000):
        config_path = require_success(directory, "add-relay", f"{allocate_address()}@{weight}")["config"]
        network.relays.append(Node(network.directory / f"added-{weight}", ["relay", "--config", config_path]))
        network.relays[-1].start()
    exchange_posts(author, reader)
    for address, relay in zip(addresses, network.relays):
        network.ticket = require_success(directory, "remove-relay", address)["network"]
        relay.wipe()
    exchange_posts(author, reader)

    new_device = network.link_device(reader, "manage")
    with use_previous_release():
        old_device = network.link_device(new_device)
    restart_node(reader)
    for device in (new_device, old_device, reader):
        for feed in feeds:
            device.follow_feed(feed)
        exchange_posts(author, device)
