"""A stale leader takes an ordinary addition for a lost roster, and then no feed of the network is current.

Steps: 5 relays. Seven times, the leader is paused for 2.2 s (--control: never). The other four relays are killed, and
3 s later the leader is paused. The four start, the operator adds a relay without starting it, and a device gets that
roster. The four are killed, the old leader resumes, and the device connects to it. Then the four start again.
Expected: the feed is current within 10 s, as in 5e1c89f8. The log has ordered the roster, and no disk was lost.
Actual: the old leader has not stepped down, and tells all relays that the added relay belongs to a lost roster. They
store that, and call nothing current until it starts or is removed.
"""

import sys
import time

from harness import Network, allocate_address, require, wait_until
from lan import map_parallel
from roster_forks import require_success


def find_leader():
    while not (key := require_success(directory, "status")["fleet_log"]["leader"]):
        time.sleep(0.1)
    return relays[key]


with Network(5) as network:
    directory = network.directory / "config"
    reports = require_success(directory, "status", "--wait", "30s")["relays"]
    relays = {report["key"]: relay for report, relay in zip(reports, network.relays)}
    author = network.create_person("Author")
    feed = author.create_feed("Garden", True)
    author.publish_post(feed, "first", wait_saved=True)
    for _ in range(0 if "--control" in sys.argv else 7):
        leader = find_leader()
        leader.pause()
        time.sleep(2.2)
        leader.resume()
        time.sleep(0.8)
    time.sleep(4)
    leader = find_leader()
    others = [relay for relay in network.relays if relay is not leader]
    map_parallel(lambda relay: relay.kill(), others)
    time.sleep(3)
    leader.pause()
    map_parallel(lambda relay: relay.start(), others)
    time.sleep(4)
    require_success(directory, "add-relay", allocate_address())
    time.sleep(2)
    map_parallel(lambda relay: relay.kill(), others)
    leader.resume()
    wait_until(lambda: "newer roster" in (author.get_status()["relay_refusal"] or ""), "setup: the old leader", 20)
    time.sleep(4)
    map_parallel(lambda relay: relay.start(), others)
    time.sleep(5)
    author.set_online(False)
    author.set_online(True)
    deadline = time.monotonic() + 8
    while not author.get_feed(feed)["is_current"] and time.monotonic() < deadline:
        time.sleep(0.2)
    problems = {report["status"]["problem"] for report in require_success(directory, "status")["relays"][:5]}
    require(author.get_feed(feed)["is_current"], f"the feed was not current 13 s after all relays ran: {problems}")
