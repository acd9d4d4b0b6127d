"""`remove-relay` without --force gives up both copies of a saved post, if a firewall rejects packets and drops none.

Steps: 5 relays, two of them at one site with an author. The two stop in turn for maintenance. The site's firewall then
rejects all traffic with the outside (--control: it drops that traffic), and they start again. The author saves a post
with the two, and its device is lost. The operator removes both unreachable relays without --force, and shuts them down.
Expected: the command waits, because the two may have the only copies of a saved post.
Actual: both removals succeed, since the others take a refused connection as proof that a relay has not run. A new
reader is current without the saved post.
"""

# Requires: root nft

import os
import signal
import subprocess
import sys
import time

from harness import Network, find_binary, require, wait_until
from roster_forks import require_success

SITE_GROUP_ID = 4242


def start_at_site(node):
    """The firewall tells the site's sockets by their group."""
    os.setegid(SITE_GROUP_ID)
    try:
        node.start()
    finally:
        os.setegid(0)


def apply_rules(text):
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def remove_relay(address):
    command = [find_binary("tangle"), "network", "remove-relay", address, "--network-dir", directory]
    result = subprocess.run(["timeout", "18", *command], capture_output=True, text=True)
    print(f"remove-relay exited {result.returncode}: {(result.stdout or result.stderr)[:150]}")
    return result.returncode == 0


with Network(5) as network:
    directory = network.directory / "config"
    author = network.create_person("Author")
    feed = author.create_feed("Garden", is_public=True)
    author.publish_post(feed, "first", wait_saved=True)
    addresses = [report["address"] for report in require_success(directory, "status", "--wait", "30s")["relays"]]
    site_addresses = [home["address"] for home in require_success(directory, "homes", feed)["homes"][:2]]
    site_relays = [network.relays[addresses.index(address)] for address in site_addresses]
    author.kill()
    for relay in site_relays:
        relay.process.send_signal(signal.SIGTERM)
        relay.process.wait()
        relay.kill()
        time.sleep(3)

    site_ports = ", ".join(address.split(":")[1] for address in site_addresses)
    other_ports = ", ".join(address.split(":")[1] for address in addresses if address not in site_addresses)
    verdict = "drop" if "--control" in sys.argv else "reject"
    apply_rules(f"""table inet site {{ chain output {{
        type filter hook output priority 0;
        meta skgid {SITE_GROUP_ID} meta l4proto {{ tcp, udp }} th dport {{ {other_ports} }} {verdict}
        meta skgid 0 meta l4proto {{ tcp, udp }} th dport {{ {site_ports} }} {verdict}
    }}; }}""")
    try:
        for node in [*site_relays, author]:
            start_at_site(node)
        post = author.publish_post(feed, "second", wait_saved=True)
        author.kill()
        if not all(map(remove_relay, site_addresses)):
            sys.exit(0)
        for relay in site_relays:
            relay.kill()
    finally:
        apply_rules("delete table inet site")
    reader = network.create_person("Reader")
    reader.follow_feed(feed)
    wait_until(lambda: reader.get_feed(feed).get("is_current"), "the reader is current")
    require(post in reader.read_post_ids(feed), "both removals succeeded without --force, and the saved post is lost")
