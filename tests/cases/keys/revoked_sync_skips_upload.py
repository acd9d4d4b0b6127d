"""`tangle sync` on a retired device exits before it uploads the valid posts that it wrote offline.

Steps: a laptop writes 5 posts offline, and its daemon stops. The phone retires it with `device revoke`. The laptop
runs `tangle sync`, well within the grace period of one hour.
Expected: the phone shows the 5 posts, which are concurrent with the revocation.
With the bug: the sync ends at once with "this device is revoked" and the advice to pair again in a new data
directory. It does not mention the unsaved posts, and the phone gets none of them.
--control runs the laptop's daemon instead.
"""

import os
import subprocess
import sys
import time

from harness import Network, find_binary, require, wait_until

os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")
POST_COUNT = 5


def main() -> None:
    with Network(3) as network:
        phone = network.create_person("Wu")
        feed = phone.create_feed("Garden")
        laptop = network.link_device(phone)
        wait_until(lambda: laptop.get_feed(feed)["role"] == "owner", "the laptop has the feed")
        laptop.publish_post(feed, "first", wait_saved=True)
        laptop.set_online(False)
        laptop.publish_backlog(feed, POST_COUNT)
        laptop.process.terminate()
        laptop.process.wait()
        phone.call("DELETE", f"/devices/{laptop.key}")
        time.sleep(1)
        if "--control" in sys.argv:
            laptop.start()
        else:
            command = [find_binary("tangle"), "--data-dir", str(laptop.data_directory), "sync"]
            result = subprocess.run(command, capture_output=True, text=True, timeout=40)
            print(f"sync exited {result.returncode}: {' '.join(result.stderr.split())}")
        time.sleep(5)
        count = phone.get_feed(feed)["post_count"] - 1
        require(count == POST_COUNT, f"the phone shows {count} of the laptop's {POST_COUNT} offline posts")


if __name__ == "__main__":
    main()
