# Requires: root
"""A device in the background gets no posts for minutes if it misses the one packet by which a starved relay resets it.

Steps: 20 relays run, and four are short of CPU, so that no relay asks its devices to leave. The gateway of a reader in the
background is then short of CPU for 9 s, while the reader's link is down. All recover, and the author saves a post.
Expected: the reader gets the post within 10 s.
Actual: the starved gateway has reset the connection. A reset is not retransmitted, so the reader waits for its timeout.
With --control the reader's link stays up.
"""

import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import link
from devices import wait_until_saved
from harness import Network, require
from lan import poll_until
from relays import run_network_command


def starve_relay(relay, duration_s):
    """Each pause is shorter than the timeouts of connections, and than a stall."""
    end_time = time.monotonic() + duration_s
    while time.monotonic() < end_time:
        relay.process.send_signal(signal.SIGSTOP)
        time.sleep(0.8)
        relay.process.send_signal(signal.SIGCONT)
        time.sleep(0.03)


mobile_link = link.Link()
with Network(20, host=link.RELAY_HOST) as network:
    entries = run_network_command(network, "status", "--wait", "60s")["relays"]
    relays = {entry["address"]: relay for entry, relay in zip(entries, network.relays)}
    author = network.create_person("Author")
    feed = author.create_feed("Garden", is_public=True)
    author.publish_post(feed, "Welcome", wait_saved=True)
    with mobile_link.enter_device_namespace():
        reader = network.create_stranger("Reader")
        reader.follow_feed(feed)
        wait_until_saved(reader)
        gateway = relays.pop(reader.get_status()["relay_address"])
        reader.call("PUT", "/network", {"is_online": True, "is_background": True})
    for tangle in (feed, reader.identity):
        for home in run_network_command(network, "homes", tangle)["homes"]:
            relays.pop(home["address"], None)

    with ThreadPoolExecutor() as executor:
        for relay in list(relays.values())[:4]:
            executor.submit(starve_relay, relay, 13)
        time.sleep(3)
        mobile_link.set_profile("ideal" if "--control" in sys.argv else "blackout")
        starve_relay(gateway, 9)
        time.sleep(1)
        mobile_link.set_profile("ideal")
    time.sleep(2)

    post_id = author.publish_post(feed, "Tomatoes are in", wait_saved=True)
    # A request for the status or the feed would make the reader probe its gateway.
    with mobile_link.enter_device_namespace():
        seconds = poll_until(lambda: post_id in reader.read_post_ids(feed), 15)
    require(seconds is not None, "the reader lacks a saved post 15 s after all faults have ended")
