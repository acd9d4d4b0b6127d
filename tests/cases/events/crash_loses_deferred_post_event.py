# Requires: strace
"""After a crash, a resumed stream never sends the `post` event that it had deferred for a missing key.

Steps: a post in a gap arrives, and the device then publishes in another feed. Disk writes take 500 ms (strace). A
client opens a stream, which defers the first post and sends the second. The daemon is killed, and restarts. The client
resumes from its last event ID, and the key arrives.
Expected: one `post` event for the post in the gap.
With the bug: none, although the timeline has the post. --control kills the daemon 3 s after the event.
"""

import os
import subprocess
import sys
import time

from event_streams import start_event_reader
from harness import Network, require, run_command, wait_until

with Network(3) as network:
    owner, writer, removed, newcomer = (network.create_person(name) for name in ("owner", "writer", "old", "new"))
    feed = owner.create_feed("garden")
    owner.add_members(feed, [removed])
    owner.add_members(feed, [writer], "admin")
    writer.set_online(False)
    writer.call("POST", f"/feeds/{feed}/revocations", {"identities": [removed.identity]})
    post = writer.publish_post(feed, "under a new epoch")
    owner.add_members(feed, [newcomer])
    owner.kill()
    removed.kill()

    def transfer_posts(name):
        run_command("tangle", "export", "--data-dir", writer.data_directory, network.directory / name)
        run_command("tangle", "import", "--data-dir", newcomer.data_directory, network.directory / name)

    transfer_posts("feed.export")
    note = newcomer.publish_post(newcomer.create_feed("notes"), "a note", wait_saved=True)
    time.sleep(3)
    injection = ["-e", "trace=pwrite64,pwritev", "-e", "inject=pwrite64,pwritev:delay_enter=500000"]
    command = ["strace", "-f", "-o", os.devnull, *injection, "-p", str(newcomer.process.pid)]
    with subprocess.Popen(command, stderr=subprocess.PIPE) as tracer:
        try:
            require(b"attached" in tracer.stderr.readline(), "setup: strace did not attach")
            events = start_event_reader(newcomer)
            wait_until(lambda: any(item["id"] == note for _, item, _ in events), "setup: the note's event")
            time.sleep(3 if "--control" in sys.argv else 0)
        finally:
            newcomer.kill()
    newcomer.start()
    resumed_events = start_event_reader(newcomer, events[-1][2])
    writer.set_online(True)
    wait_until(lambda: newcomer.call("GET", f"/posts/{post}")["text"], "setup: the gap closes", 20)
    time.sleep(8)
    later_post = newcomer.publish_post(feed, "later text")
    wait_until(lambda: any(item["id"] == later_post for _, item, _ in resumed_events), "the event of a later post")
    names = [name for name, item, _ in events + resumed_events if item["id"] == post]
    require(names.count("post") == 1, f"expected one `post` event for a shown post, got the events {names}")
