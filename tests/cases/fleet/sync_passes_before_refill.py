"""After an unfollowed feed is followed again, `tangle sync` reports it current before its evicted texts are back.

Steps: a member with a daemon and no storage budget has a feed of 20,000 posts, and unfollows it, which evicts the
texts. The member follows it again through the API, runs `tangle sync`, goes offline and reads the feed.
Expected: all texts, because the sync exited 0 with "2 feeds current", and a follow fetches the texts again.
With the bug: most posts are `missing`.
--control waits 10 s before the sync.
"""

import json
import os
import sys
import time

from harness import Network, require, run_command, wait_for_convergence, wait_until

os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")
POST_COUNT = 20_000


def main() -> None:
    with Network(3) as network:
        owner, member = network.create_person("Wu"), network.create_person("Zhao")
        feed = owner.create_feed("Garden")
        owner.add_members(feed, [member])
        owner.publish_backlog(feed, POST_COUNT)
        owner.publish_post(feed, "last", wait_saved=True)
        wait_for_convergence(feed, [owner, member], 30)

        def run_cli(*arguments: str) -> str:
            return run_command("tangle", *arguments, "--data-dir", member.data_directory, timeout=60)

        run_cli("sync")
        full_bytes = member.call("GET", "/storage")["disk_bytes"]
        run_cli("feed", "unfollow", feed)
        wait_until(lambda: member.call("GET", "/storage")["disk_bytes"] < full_bytes * 0.8, "texts are evicted", 30)
        time.sleep(3)
        member.follow_feed(feed)
        if "--control" in sys.argv:
            time.sleep(10)
        print(run_cli("sync").strip())
        member.set_online(False)
        posts = json.loads(run_cli("log", feed, "--all", "--offline", "--json"))["posts"]
        missing_count = sum(post["state"] == "missing" for post in posts)
        require(not missing_count, f"the sync exited 0, but {missing_count} of {len(posts)} texts are missing offline")


if __name__ == "__main__":
    main()
