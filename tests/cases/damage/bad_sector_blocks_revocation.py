# Requires: cc
"""One unreadable sector near the end of the log keeps the only manage device from revoking a key. Needs cc.

Steps, with 3 relays:
1. The phone publishes 40 saved posts of 2,000 bytes, and is killed. The relays have all of its posts.
2. A preloaded library fails each read of one 512-byte sector in the second to last post with EIO.
3. Run `doctor --repair` without space for the copy, which must leave no file.
4. Run `device revoke`, `doctor`, `doctor --repair`, `device revoke` again and `export` on the phone.

Expected: the revocation succeeds, at the latest after `doctor --repair`. A read error alone must not count as
damage.
With the bug: every command exits 1 because the store does not open.
--control overwrites the sector with zeros, and injects no error.
"""

import os
import subprocess
import sys

from bad_sector import build_fault_environment, find_sector, zero_sector
from harness import Network, find_binary, require

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")

with Network(3) as network:
    phone = network.create_person("Owner")
    laptop = network.link_device(phone)
    feed = phone.create_feed("Garden", is_public=True)
    texts = [os.urandom(1000).hex() for _ in range(40)]
    for text in texts:
        phone.publish_post(feed, text, wait_saved=True)
    phone.kill()
    log_path, offset = find_sector(phone.data_directory, texts[-2])
    environment = dict(os.environ)
    if "--control" in sys.argv:
        zero_sector(log_path, offset)
    else:
        environment |= build_fault_environment(network.directory, log_path, offset)
        file_names = set(os.listdir(log_path.parent))
        command = [find_binary("tangle"), "doctor", "--repair", "--data-dir", phone.data_directory]
        result = subprocess.run(command, env=environment | {"IS_DISK_FULL": "1"}, capture_output=True, text=True)
        new_names = set(os.listdir(log_path.parent)) - file_names
        require(not new_names, f"a repair on a full disk left {new_names}: {result.stderr}")
        require(f"needs {log_path.stat().st_size} bytes" in result.stderr, f"the error has no size: {result.stderr}")
        require("hint: free some disk space" in result.stderr, f"wrong hint for a full disk: {result.stderr}")
    revocation = ["device", "revoke", laptop.key]
    for arguments in (
        revocation,
        ["doctor"],
        ["doctor", "--repair"],
        revocation,
        ["export", str(network.directory / "export")],
    ):
        command = [find_binary("tangle"), *arguments, "--data-dir", phone.data_directory]
        result = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=60)
        print(f"{arguments[:2]} exited {result.returncode}: {' '.join(result.stderr.split())[:260]}")
    require(laptop.get_status()["is_revoked"], "the laptop is not revoked, expected is_revoked")
