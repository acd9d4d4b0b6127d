"""A resumed event stream repeats every post of a feed after the person leaves it and joins again.

Steps: Wu's daemon streams three posts of Garden. Wu leaves Garden, the device deletes its copy, and Wu joins with a
new invite. The stream is resumed from its last event ID.
Expected: no `post` event for the three posts, which the stream has delivered already.
With the bug: a second `post` event for each, under new event IDs.
--control unfollows instead of leaving.
"""

import collections
import os
import sys
import time

from command_line import run_json
from devices import is_post_stored
from event_streams import read_events
from harness import Network, require, wait_for_convergence, wait_until

IS_CONTROL = "--control" in sys.argv
os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")


def main() -> None:
    with Network(3) as network:
        owner, member = network.create_person("Zhao"), network.create_person("Wu")
        feed = owner.create_feed("Garden")
        owner.add_members(feed, [member])
        post_ids = [owner.publish_post(feed, f"post {index}", wait_saved=True) for index in range(3)]
        wait_for_convergence(feed, [owner, member])
        events = read_events(member, f"feed={feed}")
        if IS_CONTROL:
            member.call("DELETE", f"/feeds/{feed}/subscription")
        else:
            member.call("POST", f"/feeds/{feed}/leave")
            wait_until(lambda: not is_post_stored(member, post_ids[0]), "the left feed is deleted")
        time.sleep(2)
        run_json(member.data_directory, "feed", "join", owner.call("POST", f"/feeds/{feed}/invites", {})["ticket"])
        wait_for_convergence(feed, [owner, member])
        events += read_events(member, f"feed={feed}&after={events[-1]['id']}")
        counts = collections.Counter(event["data"]["id"] for event in events if event["event"] == "post")
        event_counts = [counts[post_id] for post_id in post_ids]
        require(event_counts == [1, 1, 1], f"expected one `post` event for each post, got {event_counts}")


if __name__ == "__main__":
    main()
