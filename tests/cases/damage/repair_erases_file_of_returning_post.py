"""`doctor --repair` erases the only copy of a file whose post a member has, so that post is never saved.

Steps: away from the relays, the phone publishes a post and then one with a file, and syncs directly with a member.
Damage destroys both copies of the first post on the phone. Run `doctor --repair --resend all`.
The member then returns, and uploads both originals.
Expected: all posts are saved, and each listed file can be downloaded.
With the bug: the original's file is missing everywhere.
--control leaves out the repair.
"""

import os
import subprocess
import sys
import time

from bad_sector import find_sector, zero_sector
from harness import Network, find_binary, require, run_command, wait_until
from repair import destroy_copies, run_repair

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")

with Network(3) as network:
    phone, member = network.create_person("Owner"), network.create_person("Member")
    feed = phone.create_feed("Garden", is_public=True)
    phone.add_members(feed, [member])
    phone.publish_post(feed, "saved post", wait_saved=True)
    for relay in network.relays:
        relay.kill()
    lost_text, file_bytes = os.urandom(1000).hex(), os.urandom(3_000_000)
    phone.publish_post(feed, lost_text)
    file_path = network.directory / "file.bin"
    file_path.write_bytes(file_bytes)
    run_command("tangle", "post", feed, "file post", "--attach", file_path, "--data-dir", phone.data_directory)
    original_id = phone.read_post_ids(feed)[-1]
    member.sync_with(phone)
    wait_until(lambda: original_id in member.read_post_ids(feed), "setup: the member has the original")
    member.kill()
    phone.process.terminate()
    phone.process.wait()
    destroy_copies(phone.data_directory)
    zero_sector(*find_sector(phone.data_directory, lost_text))

    for node in [*network.relays, phone]:
        node.start()
    wait_until(lambda: phone.get_feed(feed)["is_current"], "setup: the feed is current", 20)
    if "--control" not in sys.argv:
        run_repair(phone.data_directory, "--resend", "all")
        wait_until(lambda: phone.get_status()["unsaved_count"] == 0, "setup: the replacement is saved")
    time.sleep(2)
    member.start()
    wait_until(lambda: original_id in phone.read_post_ids(feed), "setup: the original returns", 20)
    time.sleep(8)
    errors = []
    for post in phone.read_timeline(feed):
        if post["text"] == "file post":
            output_directory = network.directory / post["id"]
            output_directory.mkdir()
            command = [find_binary("tangle"), "download", post["id"], "--data-dir", member.data_directory]
            result = subprocess.run(command, capture_output=True, text=True, cwd=output_directory, timeout=60)
            if [path.read_bytes() for path in output_directory.iterdir()] != [file_bytes]:
                errors.append(("original" if post["id"] == original_id else "replacement", result.stderr.strip()))
    status = phone.get_status()
    unsaved_count, delivery_problem = status["unsaved_count"], status.get("delivery_problem")
    require(not errors and not unsaved_count, f"{errors=}, {unsaved_count=}, {delivery_problem=}")
