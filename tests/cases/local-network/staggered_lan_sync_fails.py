# Requires: root nft
"""A member who starts `tangle sync` shortly before the others' syncs end gets all posts, and exits 1.

Steps: no relay network and no daemon. Two members run sync, and a third starts it 2.3 to 2.9 s later.
Expected (docs/guide/cli.md, sync): exit code 0 if the exchange has finished.
With the bug: "this device has no relay network", although it has received the new post. --control starts it 1 s later.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import require
from lan import Lan

os.environ.pop("TANGLE_NO_DISCOVERY", None)
with Lan(3) as lan, ThreadPoolExecutor(2) as executor:
    author, neighbor, reader = (lan.create_host().initialize_identity("--name", name) for name in "ABC")
    author.start()
    feed = author.create_feed("Garden")
    for member in (neighbor, reader):
        member.run_json("feed", "join", author.run_json("feed", "invite", feed)["ticket"])
        member.run_json("sync")
    author.kill()
    for post_count, delay in enumerate((2.3, 2.5, 2.7, 2.9), 1):
        author.run_json("post", feed, "Hello")
        futures = [executor.submit(host.run_cli, "sync") for host in (author, neighbor)]
        time.sleep(1 if "--control" in sys.argv else delay)
        result = reader.run_cli("sync")
        for future in futures:
            future.result()
        if reader.run_json("feed", "show", feed)["post_count"] == post_count:
            require(result.returncode == 0, f"sync exited {result.returncode} with all posts: {result.stderr.strip()}")
