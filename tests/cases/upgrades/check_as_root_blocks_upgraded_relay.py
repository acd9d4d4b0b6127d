# Requires: TANGLE_OLD_BINARY
"""`relay check` as root on a stopped 0.1.1 relay leaves a store that its service user cannot open with either release.

Steps: a 0.1.1 relay (TANGLE_OLD_BINARY) stops, and its data directory belongs to a service user, as in the
operator's guide. Before the upgraded relay starts, root runs `relay check` on the directory, which exits 0. The
relay then starts as the service user.
Expected: it starts, or the check refuses to migrate the files of another user.
With the bug: it exits with "Permission denied", since the migration has written its files as root, with mode 0600.
--control runs the check as the service user. Requires root.
"""

import os
import select
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import harness
from harness import Network

SERVICE_USER_ID = 65534
SERVICE_USER = {"user": SERVICE_USER_ID, "group": SERVICE_USER_ID, "extra_groups": []}

new_binary = harness.find_binary("tangle")
harness.find_binary = lambda name: os.environ["TANGLE_OLD_BINARY"]

with Network(3) as network, tempfile.TemporaryDirectory() as service_path:
    author = network.create_person("Author")
    author.publish_post(author.create_feed("Garden"), "text", wait_saved=True)
    for node in [author, *network.relays]:
        node.process.terminate()
        node.process.wait()
    service_directory = Path(service_path)
    binary = shutil.copy(new_binary, service_directory)
    config_path = shutil.copy(network.directory / "config" / "relay-0.toml", service_directory)
    data_directory = shutil.move(network.relays[0].data_directory, service_directory)
    for path in [service_directory, *service_directory.rglob("*")]:
        os.chown(path, SERVICE_USER_ID, SERVICE_USER_ID)

    check_user = SERVICE_USER if "--control" in sys.argv else {}
    check = subprocess.run([binary, "relay", "check", "--data-dir", data_directory], capture_output=True, **check_user)
    command = [binary, "relay", "--config", config_path, "--data-dir", data_directory]
    relay = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, **SERVICE_USER)
    is_ready = select.select([relay.stdout], [], [], 20)[0] and relay.stdout.readline()
    relay.kill()
    message = " ".join(relay.communicate()[1].split())[-150:]
    harness.require(bool(is_ready), f"relay check exited {check.returncode}, and the relay does not start: {message}")
