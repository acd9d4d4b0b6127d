"""Adds, stops and queries a network's relays."""

import json
import time
import urllib.error
import urllib.parse
import urllib.request

from harness import Node, allocate_address, run_command


def run_network_command(network, *arguments):
    return json.loads(
        run_command("tangle", "network", *arguments, "--network-dir", network.directory / "config", "--json")
    )


def add_relay(network):
    """Adds a relay to the roster, starts it, and returns its address."""
    address = allocate_address()
    added = run_network_command(network, "add-relay", address)
    network.ticket = added["network"]
    network.relays.append(
        Node(network.directory / f"relay-{len(network.relays)}", ["relay", "--config", added["config"]])
    )
    network.relays[-1].start()
    time.sleep(1.5)
    return address


def stop_relays(network, *indexes):
    for index in indexes:
        network.relays[index].kill()
    time.sleep(1.5)


def save_second_posts(network, author, feeds, home_addresses):
    """Saves a post in each feed whose homes include home_addresses, stops the author, and returns those feeds."""
    selected_feeds = []
    for feed in feeds:
        if home_addresses <= {home["address"] for home in run_network_command(network, "homes", feed)["homes"]}:
            author.publish_post(feed, "second", wait_saved=True)
            selected_feeds.append(feed)
    author.kill()
    time.sleep(1.5)
    return selected_feeds


def get_readiness_status(address):
    try:
        return urllib.request.urlopen(f"http://{address}/readyz", timeout=5).status
    except urllib.error.HTTPError as error:
        return error.code
