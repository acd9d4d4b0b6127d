# Requires: strace
"""After a recovery without a network, `sync PEER_TICKET` succeeds but leaves every feed unnamed. Needs strace.

Steps, with no relay:
1. A phone has a members-only feed with one post. Each of its fdatasync calls takes 200 ms longer, as on a slow disk.
2. A new device runs `init --recover`, and then `sync PEER_TICKET` with the phone, twice and 10 s apart.
   `sync` gets the phrase if it asks.

Expected: `feed list` has the phone's names in the phone's order, and the post has its text.
With the bug: both names are empty, the list is in the order of the IDs, and the post stays `awaiting_key`.
--control does not delay fdatasync.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from harness import Device, require, run_command

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")


def start_device(name: str, *arguments: str, stdin: str = "") -> tuple[Device, dict]:
    created = json.loads(
        run_command("tangle", "init", *arguments, "--data-dir", directory / name, "--json", stdin=stdin)
    )
    devices.append(Device(directory / name, created))
    devices[-1].start()
    return devices[-1], created


def list_feed_names(device: Device) -> list[str]:
    return [entry["name"] for entry in device.call("GET", "/feeds")["feeds"]]


devices, tracer = [], None
with tempfile.TemporaryDirectory() as directory_name:
    directory = Path(directory_name)
    try:
        phone, created = start_device("phone", "--name", "Wu Lin")
        feed = phone.create_feed("Garden")
        post_id = phone.publish_post(feed, "Tomatoes are in")
        recovered, _ = start_device("recovered", "--recover", stdin=created["recovery_phrase"])
        if "--control" not in sys.argv:
            injection = ["-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_exit=200000"]
            tracer = subprocess.Popen(
                ["strace", "-qq", "-f", "-o", os.devnull, *injection, "-p", str(phone.process.pid)]
            )
            time.sleep(1)
        first_names = None
        for delay_s in (0, 10):
            time.sleep(delay_s)
            arguments = ("sync", phone.get_status()["peer_ticket"], "--data-dir", recovered.data_directory)
            run_command("tangle", *arguments, stdin=created["recovery_phrase"])
            names = list_feed_names(recovered)
            first_names = first_names or names
            warning_codes = [warning["code"] for warning in recovered.get_status()["access_warnings"]]
            print(
                f"names {names}, state {recovered.call('GET', f'/posts/{post_id}')['state']}, warnings {warning_codes}"
            )
        expected_names = list_feed_names(phone)
        require(first_names == expected_names, f"the names after `sync` are {first_names}, expected {expected_names}")
    finally:
        if tracer:
            tracer.terminate()
            tracer.wait()
        for device in devices:
            device.kill()
