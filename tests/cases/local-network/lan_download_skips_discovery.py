# Requires: root nft
"""Without a relay network and a daemon, download fails although the file's author runs on the same LAN.

Steps: the author's daemon posts a file. The reader gets the post with sync, and runs download.
Expected (docs/guide/cli.md): download asks the local network, and writes the file.
With the bug: it exits 1 before discovery has found the author. --control runs the reader's daemon.
"""

import os
import socket
import sys
import time

from harness import require
from lan import Lan

os.environ.pop("TANGLE_NO_DISCOVERY", None)
with Lan(3) as lan:
    author, reader = (lan.create_host().initialize_identity("--name", name) for name in ("Author", "Reader"))
    author.start()
    feed = author.create_feed("Garden")
    reader.run_json("feed", "join", author.run_json("feed", "invite", feed)["ticket"])
    if "--control" in sys.argv:
        reader.start()
    input_path, output_path = lan.directory / "map.bin", lan.directory / "download.bin"
    input_path.write_bytes(os.urandom(300_000))
    post = author.run_json("post", feed, "The map", "--attach", input_path)["id"]
    reader.run_json("sync")
    started_at = time.monotonic()
    result = reader.run_cli("download", post, "--output", output_path)
    duration = time.monotonic() - started_at
    require(result.returncode == 0, f"download failed after {duration:.1f} s: {result.stderr.strip()}")
    require(output_path.read_bytes() == input_path.read_bytes(), "the downloaded file differs")
    with reader.namespace.enter():
        listener = socket.create_server(("0.0.0.0", 0))
    with listener:
        busy_address = f"0.0.0.0:{listener.getsockname()[1]}"
        result = reader.run_cli("download", post, "--output", output_path, "--force", "--listen", busy_address)
    require(result.returncode == 0, f"download failed with a busy --listen port: {result.stderr.strip()}")
