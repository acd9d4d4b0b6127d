"""Without a daemon, `log --follow` freezes the device while its stdout is full, so a bot's pipeline deadlocks.

Steps: a feed has 300 posts. As in `tangle log Garden --follow --json | while read post; do tangle post ...; done`,
read one line of `log --follow`, and then run `tangle post`. Then send SIGTERM to `log --follow`.
Expected: the post succeeds, since `log --follow` stands in for the daemon. SIGTERM ends `log --follow`.
With the bug: `post` hangs, and fails after 120 s. `log --follow` ignores SIGTERM, and keeps the data directory.
--control has 10 posts, which fit into the pipe.
"""

import subprocess
import sys

from harness import Network, find_binary, require, wait_until


def wait_for_exit(process, timeout):
    try:
        return process.wait(timeout)
    except subprocess.TimeoutExpired:
        return f"none within {timeout} s"
    finally:
        process.kill()


with Network(3) as network:
    device = network.create_person("Author")
    feed = device.create_feed("Garden")
    device.publish_backlog(feed, 10 if "--control" in sys.argv else 300)
    wait_until(lambda: device.get_status()["unsaved_count"] == 0, "setup: the posts are saved")
    device.kill()
    command = [find_binary("tangle"), "--data-dir", str(device.data_directory)]
    follower = subprocess.Popen(
        [*command, "log", feed, "--follow", "--json", "--listen", "127.0.0.1:0"], stdout=subprocess.PIPE
    )
    require(follower.stdout.readline(), "setup: log --follow printed no post")
    post_exit_code = wait_for_exit(subprocess.Popen([*command, "post", feed, "A reply"]), 20)
    follower.terminate()
    follower_exit_code = wait_for_exit(follower, 10)
    require(
        post_exit_code == follower_exit_code == 0,
        f"exit code of post: {post_exit_code}; of log --follow after SIGTERM: {follower_exit_code}",
    )
