# Requires: root nft
"""Of five members that run `tangle sync` together on a LAN, the one that ends last exits 1.

Steps: no relay network and no daemon. The author has a new post. All run sync.
Expected (docs/guide/cli.md, sync): exit code 0 on all, since the exchange has finished.
With the bug: "this device has no relay network". --control runs the author's daemon.
"""

import os
import sys
from concurrent.futures import ThreadPoolExecutor

from harness import require
from lan import Lan

os.environ.pop("TANGLE_NO_DISCOVERY", None)
with Lan(3) as lan, ThreadPoolExecutor(5) as executor:
    author, *readers = hosts = [lan.create_host().initialize_identity("--name", f"Member{index}") for index in range(5)]
    author.start()
    feed = author.create_feed("Garden")
    for reader in readers:
        reader.run_json("feed", "join", author.run_json("feed", "invite", feed)["ticket"])
        reader.run_json("sync")
    if "--control" not in sys.argv:
        author.kill()
    for _ in range(3):
        author.run_json("post", feed, "Hello")
        for result in list(executor.map(lambda host: host.run_cli("sync"), hosts)):
            require(result.returncode == 0, f"sync exited {result.returncode}: {result.stderr.strip()}")
