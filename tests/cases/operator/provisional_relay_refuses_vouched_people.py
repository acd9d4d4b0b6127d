"""A provisional relay takes everybody for a stranger, and `network vouch`, which its refusal advises, cannot reach it.

Steps: 3 relays, and two vouched people with a feed. All relays stop. The operator adds a provisional relay, and both
devices connect to it. The author publishes 36 MB (--control: 10 MB), and the operator follows the refusal's advice.
Expected: the relay forwards a vouched person's posts, or does so once the operator has vouched again.
Actual: it refuses all posts past 32 MiB with "nobody has vouched for this identity", and `network vouch` fails with
"no relay answered". The whole site shares the strangers' 1 GiB for the outage of up to 30 days.
"""

# Expected failure: the provisional relay forwards the posts of a vouched person

import os
import sys

from harness import Network, Node, allocate_address, run_command, wait_until
from roster_forks import require_success, run_network_command

with Network(3) as network:
    directory = network.directory / "config"
    author, reader = network.create_person("Author"), network.create_person("Reader")
    feed = author.create_feed("Garden")
    author.add_members(feed, [reader])
    author.publish_post(feed, "first", wait_saved=True)
    require_success(directory, "status", "--wait", "30s")
    for relay in network.relays:
        relay.kill()
    added = require_success(directory, "add-relay", allocate_address())
    network.relays.append(Node(network.directory / "provisional", ["relay", "--config", added["config"]]))
    network.relays[-1].start()
    for device in [author, reader]:
        run_command("tangle", "connect", added["network"], "--data-dir", device.data_directory)
    for _ in range(10 if "--control" in sys.argv else 36):
        posts = [{"text": os.urandom(25_000).hex()} for _ in range(20)]
        author.call("POST", f"/feeds/{feed}/posts/batch", {"posts": posts})
    print(run_network_command(directory, "vouch", author.identity).stderr.strip())
    try:
        wait_until(
            lambda: reader.get_feed(feed)["post_count"] == author.get_feed(feed)["post_count"],
            "the provisional relay forwards the posts of a vouched person",
        )
    finally:
        print(author.get_status()["delivery_problem"])
