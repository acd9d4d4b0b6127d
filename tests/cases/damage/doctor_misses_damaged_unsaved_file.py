"""After damage to an unsaved file, the post stays unsaved for ever, and `doctor` reports an intact disk.

Steps: offline, an author posts a file. One sector of it is destroyed while the daemon is stopped. The daemon starts
with three healthy relays, and finds the damage during the upload. The author runs `tangle doctor`.
Expected: the disk check reports the damage, as it does for seven days after any run has found some.
With the bug: "all intact", and "ask the operator to check the relays". Every `tangle sync` fails from then on, and
`doctor --repair` does nothing.
--control leaves the file intact.
"""

import json
import os
import subprocess
import sys
import time

from harness import Network, find_binary, require, run_command

os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")

with Network(3) as network:
    author = network.create_person("Wu")
    feed, file_path = author.create_feed("Garden"), network.directory / "file.bin"
    file_path.write_bytes(os.urandom(300_000))
    author.set_online(False)
    run_command("tangle", "post", feed, "file", "--attach", file_path, "--data-dir", author.data_directory)
    author.process.terminate()
    author.process.wait()
    if "--control" not in sys.argv:
        with (author.data_directory / "store" / "00000001.log").open("r+b") as segment:
            segment.seek(150_000)
            segment.write(os.urandom(512))
    author.start()
    time.sleep(8)
    command = [find_binary("tangle"), "doctor", "--data-dir", author.data_directory, "--json"]
    output = subprocess.run(command, capture_output=True, text=True, timeout=60).stdout
    checks = {check["name"]: check for check in json.loads(output)["checks"]}
    require(
        checks["outbox"]["severity"] == "ok" or checks["disk"]["severity"] != "ok",
        f"doctor calls the disk intact, and blames the relays: {checks['disk']['detail']}; {checks['outbox']['fix']}",
    )
