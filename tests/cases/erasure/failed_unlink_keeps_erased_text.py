# Requires: strace
"""After one failed removal of a compacted file, texts that are deleted later stay on a member's disk.

Steps: a member has 100 public posts. For 3 s its `unlink` calls fail with EIO, while the author deletes 50 posts,
which causes a compaction. The disk then works again, and the author deletes one more post.
Expected: that text leaves the member's disk within a minute.
With the bug: it stays in the compacted file, which the store has forgotten, for as long as the daemon runs.
--control injects no error. Requires strace.
"""

import os
import subprocess
import sys
import time

from harness import Network, require, wait_until


def list_files_containing(directory, text):
    names = []
    for path in directory.rglob("*"):
        try:
            if path.is_file() and text.encode() in path.read_bytes():
                names.append(path.name)
        except FileNotFoundError:
            pass
    return names


with Network(3) as network:
    author, member = network.create_person("Author"), network.create_person("Member")
    feed = author.create_feed("Garden", is_public=True)
    author.add_members(feed, [member])
    texts = [os.urandom(2000).hex() for _ in range(100)]
    post_ids = [author.publish_post(feed, text, wait_saved=True) for text in texts]
    wait_until(lambda: list_files_containing(member.data_directory, texts[-1]), "the member stores the texts")
    command = ["strace", "-qq", "-f", "-o", "/dev/null", "-p", str(member.process.pid), "-e", "trace=unlink,unlinkat"]
    faults = [] if "--control" in sys.argv else ["-e", "inject=unlink,unlinkat:error=EIO"]
    tracer = subprocess.Popen([*command, *faults])
    try:
        time.sleep(1)
        for post_id in post_ids[:50]:
            author.call("DELETE", f"/posts/{post_id}")
        time.sleep(2)
    finally:
        tracer.kill()
        tracer.wait()
    author.call("DELETE", f"/posts/{post_ids[-1]}")
    wait_until(lambda: member.call("GET", f"/posts/{post_ids[-1]}")["state"] == "deleted", "the post is deleted")
    deadline = time.monotonic() + 61
    while (names := list_files_containing(member.data_directory, texts[-1])) and time.monotonic() < deadline:
        time.sleep(0.5)
    require(not names, f"a minute after the deletion, the text is still in {names}")
