"""Replacing one relay's disk turns vouched people into strangers on all relays, because their sponsors form a cycle.

Steps: 3 relays. The operator vouches for an organizer, who adds Wu Lin to a feed. Wu Lin adds Zhao Min to another one.
Later the organizer adds Zhao Min to a second feed, Zhao Min adds Wu Lin to an own feed, and Wu Lin is removed from the
first feed. Both are vouched for. One relay restarts with an empty disk (--control: with its disk), up to 5 times.
Expected: both stay vouched for. "An identity stays vouched for when it leaves the feed or is removed."
Actual: the relay derives sponsors from the refilled grants before it has copied the sponsors' table, and its records
win on all relays. Each of the two is then the other's sponsor, and both have only a stranger's quota.
"""

import base64
import sys
import time

from harness import Network, require
from roster_forks import require_success


def add_to_new_feed(admin, member):
    feed = admin.create_feed("Garden")
    admin.add_members(feed, [member])
    admin.publish_post(feed, "welcome", wait_saved=True)
    time.sleep(0.5)
    return feed


def count_vouched_members():
    return sum(require_success(directory, "sponsors", member.identity)["is_vouched"] for member in members)


with Network(3) as network:
    directory = network.directory / "config"
    people = [network.create_stranger(f"Person {index}") for index in range(3)]
    # Of two records with one version, that with the greater sponsor ID wins. So a third of such groups is affected.
    organizer, *members = sorted(people, key=lambda person: base64.b32decode(person.identity.upper()[:16]))
    require_success(directory, "vouch", organizer.identity)
    first_feed = add_to_new_feed(organizer, members[0])
    add_to_new_feed(members[0], members[1])
    add_to_new_feed(organizer, members[1])
    add_to_new_feed(members[1], members[0])
    organizer.call("POST", f"/feeds/{first_feed}/revocations", {"identities": [members[0].identity]})
    organizer.publish_post(first_feed, "goodbye", wait_saved=True)
    require_success(directory, "status", "--wait", "30s")
    require(count_vouched_members() == 2, "setup: a member is not vouched for")

    for index in range(5):
        relay = network.relays[index % 3]
        relay.kill() if "--control" in sys.argv else relay.wipe()
        relay.start()
        require_success(directory, "status", "--wait", "30s")
        time.sleep(1)
        if count_vouched_members() < 2:
            chain = require_success(directory, "sponsors", members[0].identity)["chain"]
            print(f"after {index + 1} replacements:", [entry["identity"][:10] for entry in chain[:4]])
            sys.exit("vouched people are strangers after the replacement of one disk")
