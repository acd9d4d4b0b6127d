# Requires: root
"""`tangle sync` never ends while a program on the same device publishes without a pause.

Steps: the relays are 200 ms away. A program publishes every 20 ms, so some post is always unsaved. Publish 2,000 more
posts in another feed, and run `sync`.
Expected: exit code 0 once the posts from before its start are saved.
With the bug: it still runs after 40 s. --control leaves out the program.
"""

import subprocess
import sys
import threading

from harness import Network, find_binary, require
from link import RELAY_HOST, Link

link = Link()
with Network(3, host=RELAY_HOST) as network, link.enter_device_namespace():
    author = network.create_person("Author")
    live_feed, backlog_feed = author.create_feed("Sensor"), author.create_feed("Garden")
    author.publish_post(backlog_feed, "first", wait_saved=True)
    link.settings[:] = (200, 2, 0)
    stop_event = threading.Event()

    def publish_until_stopped():
        while "--control" not in sys.argv and not stop_event.wait(0.02):
            author.publish_post(live_feed, "reading")

    publisher = threading.Thread(target=publish_until_stopped)
    publisher.start()
    try:
        author.publish_backlog(backlog_feed, 2000)
        command = [find_binary("tangle"), "--data-dir", author.data_directory, "sync"]
        result = subprocess.run(command, capture_output=True, text=True, timeout=40)
        (last_post,) = author.call("GET", f"/feeds/{backlog_feed}/posts?limit=1&before=end")["posts"]
    except subprocess.TimeoutExpired:
        sys.exit("sync still runs after 40 s")
    finally:
        stop_event.set()
        publisher.join()
    require(result.returncode == 0, f"sync exited {result.returncode}: {result.stderr.strip()[-250:]}")
    require(last_post["is_saved"], "sync succeeded while an earlier post was unsaved")
    require("are saved" in result.stdout, f"unexpected output: {result.stdout}")
