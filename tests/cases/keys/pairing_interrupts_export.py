"""Without a daemon, the end of a pairing interrupts an export that uses the server of `device invite`.

Steps: run `tangle device invite`. While it waits, export 30 MB to a consumer that is slow for 10 s, and link a device.
Expected: the export succeeds, as it does beside a `sync`.
With the bug: 5 s after the pairing, it exits 1 with "the transfer was interrupted". --control links no device.
"""

import json
import os
import subprocess
import sys
import time

from harness import Network, find_binary, require, run_command

with Network(3) as network:
    phone = network.create_person("Author")
    input_path = network.directory / "video.bin"
    input_path.write_bytes(os.urandom(30_000_000))
    options = ["--data-dir", phone.data_directory]
    run_command("tangle", "post", phone.create_feed("Garden"), "--attach", input_path, "--wait", *options)
    phone.kill()
    command, listen_options = [find_binary("tangle"), *options], ["--listen", "127.0.0.1:0"]
    phone.process = subprocess.Popen([*command, "device", "invite", "--json", *listen_options], stdout=subprocess.PIPE)
    ticket = json.loads(phone.process.stdout.readline())["ticket"]
    with subprocess.Popen([*command, "export", "-"], stdout=subprocess.PIPE) as export:
        export.stdout.read(1)
        if "--control" not in sys.argv:
            run_command("tangle", "init", "--link", ticket, "--data-dir", network.directory / "laptop", *listen_options)
        for _ in range(100):
            export.stdout.read(100_000)
            time.sleep(0.1)
        export.stdout.read()
    require(export.returncode == 0, f"export exited {export.returncode}")
