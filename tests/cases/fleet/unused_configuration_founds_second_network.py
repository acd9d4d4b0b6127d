# Expected failure: the feed is current without its saved post
"""A first relay that is reinstalled from an unused copy of its configuration is current without saved posts.

Steps: the configuration of a network's only relay is copied before that relay starts. The operator adds two relays,
and a post is saved while a member is offline. The first relay's machine is replaced: it has the copied configuration,
no run file and an empty data directory. The other two relays are down. The member's device, which knows only the first
roster, goes online.
Expected: the relay founds no new network, so `is_current` stays false.
Actual: the feed is current without the saved post.
With --control, the configuration is copied after the first start.
"""

import shutil
import sys

from devices import wait_until_saved
from harness import Network, Node, require, wait_until
from lan import poll_until
from relays import add_relay, run_network_command


def copy_configuration(relay: Node) -> None:
    shutil.copytree(
        relay.data_directory.parent / "config",
        relay.data_directory.parent / "copy",
        ignore=shutil.ignore_patterns("*.run"),
    )


def copy_and_start(relay: Node) -> None:
    """Replaces Node.start for the first start, since Network starts its relays as soon as it has configured them."""
    Node.start = start_node
    copy_configuration(relay)
    relay.start()


start_node = Node.start
if "--control" not in sys.argv:
    Node.start = copy_and_start
with Network(1) as network:
    first_relay = network.relays[0]
    author, reader = network.create_person("Author"), network.create_person("Reader")
    feed = author.create_feed("Garden")
    author.add_members(feed, [reader])
    wait_until(lambda: reader.get_feed(feed)["is_current"], "setup: the feed is current", 60)
    reader.kill()
    if "--control" in sys.argv:
        copy_configuration(first_relay)
    for _ in range(2):
        add_relay(network)
        run_network_command(network, "status", "--wait", "1m")
    author.publish_post(feed, "saved", wait_saved=True)
    wait_until_saved(author)
    for node in (author, *network.relays):
        node.kill()
    first_relay.wipe()
    first_relay.arguments[-1] = str(network.directory / "copy/relay-0.toml")
    first_relay.start()
    reader.start()
    wait_until(lambda: reader.get_status()["is_connected"], "setup: the reader connects", 60)
    poll_until(lambda: reader.get_feed(feed)["is_current"], 15)
    state = reader.get_feed(feed)
    require(not state["is_current"] or state["post_count"] == 1, "the feed is current without its saved post")
