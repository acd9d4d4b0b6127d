# Racy: the failure depends on timing
"""A live `relay backup` that overlaps an erasure silently lacks durable posts, or reports a healthy relay as damaged.

Steps: three relays with `retention_seconds = 1`, so that retention periods end during the test. Four writers
publish posts with small attachments, and delete a third of them. Repeatedly: read the first relay's
committed_post_count, run `relay backup` beside it, and run `relay check` on the backup.
Expected: both exit 0, and the backup has at least the posts that were committed before it began.
With the bug: some backups exit 0 and pass the check, but lack hundreds of those posts. Others exit 1 with "the
store is damaged", while the relay's damage_count is 0.
--control deletes nothing.
"""

import collections
import http.client
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
import urllib.parse

from harness import Network, find_binary, require, run_command

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")

DELETION_PROBABILITY = 0 if "--control" in sys.argv else 0.3
DELETION_LAG_POST_COUNT = 50
DURATION_S = 60


def upload_post(author, feed):
    """Publishes a post with a 2 kB attachment, and returns its ID."""
    head = '--boundary\r\nContent-Disposition: form-data; name="file"; filename="photo.bin"\r\n\r\n'
    body = f"{head}{os.urandom(1000).hex()}\r\n--boundary--\r\n"
    headers = {
        "Authorization": f"Bearer {author.api['token']}",
        "Content-Type": "multipart/form-data; boundary=boundary",
    }
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(author.api["url"]).netloc, timeout=60)
    connection.request("POST", f"/v1/feeds/{feed}/posts/upload", body, headers)
    return json.loads(connection.getresponse().read())["id"]


def write_posts(author, feed, stop_event):
    post_ids = collections.deque()
    while not stop_event.wait(0.01):
        post_ids.append(upload_post(author, feed))
        if len(post_ids) > DELETION_LAG_POST_COUNT:
            post_id = post_ids.popleft()
            if random.random() < DELETION_PROBABILITY:
                author.call("DELETE", f"/posts/{post_id}")


def get_relay_status(network):
    """Repeats the query, which a relay that this load saturates can miss."""
    deadline = time.monotonic() + DURATION_S
    while True:
        output = run_command("tangle", "network", "status", "--network-dir", network.directory / "config", "--json")
        relay = json.loads(output)["relays"][0]
        if relay["status"]:
            return relay["status"]
        require(time.monotonic() < deadline, f"the relay has no status after {DURATION_S} s: {relay['error']}")


def run_relay_command(*arguments):
    return subprocess.run([find_binary("tangle"), "relay", *arguments, "--json"], capture_output=True, text=True)


with Network(3) as network:
    for index, relay in enumerate(network.relays):
        with open(network.directory / "config" / f"relay-{index}.toml", "a") as config_file:
            config_file.write("\n[limits]\nretention_seconds = 1\n")
        relay.process.send_signal(signal.SIGHUP)
    author, stop_event = network.create_person("Author"), threading.Event()
    feeds = [author.create_feed(f"Feed {index}", is_public=True) for index in range(4)]
    writers = [threading.Thread(target=write_posts, args=(author, feed, stop_event)) for feed in feeds]
    for writer in writers:
        writer.start()
    backup_directory, deadline = network.directory / "backup", time.monotonic() + DURATION_S
    backup_count, failure_count, incomplete_backups = 0, 0, []
    try:
        while time.monotonic() < deadline and not incomplete_backups:
            expected_count = get_relay_status(network)["committed_post_count"]
            backup = run_relay_command(
                "backup", "--data-dir", network.relays[0].data_directory, "--output-dir", backup_directory
            )
            check = run_relay_command("check", "--data-dir", backup_directory)
            backup_count += 1
            if backup.returncode or check.returncode:
                failure_count += 1
            elif (post_count := json.loads(check.stdout)["post_count"]) < expected_count:
                incomplete_backups.append(f"{post_count} of {expected_count} posts")
            shutil.rmtree(backup_directory)
    finally:
        stop_event.set()
        for writer in writers:
            writer.join()
    require(
        not failure_count and not incomplete_backups,
        f"of {backup_count} backups, these exited 0 and passed the check without durable posts: {incomplete_backups}; "
        f"{failure_count} failed as damaged, while damage_count is {get_relay_status(network)['damage_count']}",
    )
