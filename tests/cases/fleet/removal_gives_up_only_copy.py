"""`remove-relay` without `--force` drops a dead relay that has the only relay copy of a saved post.

Steps: four relays. A feed's home 1 is down while its homes 0 and 2 save a post. The author and home 2 stop, home 0 gets an
empty disk, and homes 0 and 1 start. The operator runs `remove-relay` for home 2.
Expected: the command waits and names the risk. Once home 2 runs again, it finishes, and a new follower reads the post.
--control keeps the disk of home 0, and expects the command to finish without home 2.
"""

import json
import subprocess
import sys

from harness import Network, find_binary, require, run_command, wait_until

IS_CONTROL = "--control" in sys.argv


def has_warning(log_path):
    return "may have the only copies of posts" in " ".join(log_path.read_text().split())


with Network(4) as network:
    config = network.directory / "config"
    status = json.loads(run_command("tangle", "network", "status", "--network-dir", config, "--wait", "1m", "--json"))
    author = network.create_person("Author")
    feed = author.create_feed("Garden", is_public=True)
    relays = {entry["address"]: relay for entry, relay in zip(status["relays"], network.relays)}
    listed = json.loads(run_command("tangle", "network", "homes", "--network-dir", config, feed, "--json"))["homes"]
    homes = [relays[home["address"]] for home in listed]
    homes[1].kill()
    post = author.publish_post(feed, "saved", wait_saved=True)
    author.kill()
    homes[2].kill()
    if not IS_CONTROL:
        homes[0].wipe()
        homes[0].start()
    homes[1].start()

    arguments = ["network", "remove-relay", "--network-dir", config, listed[2]["address"]]
    log_path = network.directory / "removal.log"
    with log_path.open("w") as log, subprocess.Popen([find_binary("tangle"), *arguments], stderr=log) as removal:
        try:
            if not IS_CONTROL:
                wait_until(
                    lambda: removal.poll() is not None or has_warning(log_path), "remove-relay names the risk", 40
                )
                require(removal.poll() is None, "remove-relay dropped the relay that has the only copy of a saved post")
                homes[2].start()
            require(removal.wait(60) == 0, f"remove-relay exited {removal.returncode}, expected 0")
        finally:
            removal.kill()
    homes[2].kill()

    follower = network.create_person("Follower")
    follower.follow_feed(feed)
    wait_until(lambda: follower.get_feed(feed)["is_current"], "the follower is current", 30)
    require(post in follower.read_post_ids(feed), "the saved post is lost")
