# Requires: root nft
"""On a LAN with about 15 live posts a second, sync does not end although its exchange has finished.

Steps: no relay network. The author's daemon posts every 60 ms. The reader runs sync.
Expected (docs/guide/cli.md, sync): exit code 0 once the exchange has finished.
With the bug: it runs for 60 s, and exits 1. --control publishes no live posts.
"""

import os
import subprocess
import sys
import time

from harness import find_binary, require
from lan import Lan

os.environ.pop("TANGLE_NO_DISCOVERY", None)
with Lan(3) as lan:
    author, reader = (lan.create_host().initialize_identity("--name", name) for name in ("Author", "Reader"))
    author.start()
    feed = author.create_feed("Garden")
    reader.run_json("feed", "join", author.run_json("feed", "invite", feed)["ticket"])
    with reader.namespace.enter():
        command = [find_binary("tangle"), "sync", "--json", "--data-dir", reader.data_directory]
        reader.process = subprocess.Popen(command, stdout=subprocess.DEVNULL)
    deadline = time.monotonic() + 20
    while reader.process.poll() is None and time.monotonic() < deadline:
        if "--control" not in sys.argv:
            author.publish_post(feed, os.urandom(100).hex())
        time.sleep(0.06)
    require(reader.process.poll() == 0, f"exit code of sync within 20 s: {reader.process.poll()}")
