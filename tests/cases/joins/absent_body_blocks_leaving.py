"""One post whose file never arrived keeps every member who leaves the feed from freeing its disk space.

Steps: 3 relays. A writer posts a file offline, passes the post to the owner in a direct sync, which carries no
file, and never connects again. The owner writes 10,000 posts. A third member, with all of them, leaves the feed,
and reconnects twice.
Expected: the feed is deleted, since three relays have everything that this device has of it.
With the bug: the feed stays on disk: 2.35 MB remain, against 11 kB in the control.
--control: the writer connects and uploads the file.
"""

import http.client
import sys
import time
import urllib.parse

from harness import Network, wait_for_convergence

with Network(3) as network:
    owner, writer, member = (network.create_person(name) for name in ("Owner", "Writer", "Member"))
    feed = owner.create_feed("Garden")
    owner.add_members(feed, [writer, member])
    writer.set_online(False)
    form = (
        b'--B\r\nContent-Disposition: form-data; name="file"; filename="a.bin"\r\n\r\n'
        + bytes(100_000)
        + b"\r\n--B--\r\n"
    )
    headers = {"Authorization": f"Bearer {writer.api['token']}", "Content-Type": "multipart/form-data; boundary=B"}
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(writer.api["url"]).netloc, timeout=60)
    connection.request("POST", f"/v1/feeds/{feed}/posts/upload", form, headers)
    connection.getresponse().read()
    owner.sync_with(writer)
    writer.set_online("--control" in sys.argv)
    owner.publish_backlog(feed, 10_000)
    wait_for_convergence(feed, [owner, member], 30)
    time.sleep(2)

    initial_bytes = member.call("GET", "/storage")["disk_bytes"]
    member.call("POST", f"/feeds/{feed}/leave")
    for _ in range(2):
        time.sleep(6)
        member.set_online(False)
        member.set_online(True)
    time.sleep(6)
    final_bytes = member.call("GET", "/storage")["disk_bytes"]
    print(f"disk_bytes: {initial_bytes} before leaving, {final_bytes} after it; expected under a tenth")
    sys.exit(final_bytes > initial_bytes / 10)
