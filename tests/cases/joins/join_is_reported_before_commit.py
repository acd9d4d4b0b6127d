# Requires: root strace
"""`feed join` reports the role before the grant is on disk, so the next read shows no role.

Steps: each sync of the newcomer's disk takes 0.3 s. The newcomer joins, and reads the feed as soon as the join has ended.
Expected: the feed has the role.
"""

import subprocess

from harness import Network, require, wait_until

with Network(3) as network:
    admin, newcomer = network.create_person("Admin"), network.create_person("Newcomer")
    feed = admin.create_feed("Garden")
    ticket = admin.call("POST", f"/feeds/{feed}/invites", {})["ticket"]
    command = f"strace -f -o /dev/null -e inject=fsync,fdatasync:delay_enter=300000 -p {newcomer.process.pid}"
    with subprocess.Popen(command.split(), stderr=subprocess.PIPE, text=True) as tracer:
        try:
            require("attached" in tracer.stderr.readline(), "setup: strace cannot attach")
            admin.kill()
            newcomer.call("POST", "/joins", {"ticket": ticket})
            admin.start()
            wait_until(lambda: newcomer.call("GET", "/joins")["joins"][0]["state"] == "joined", "setup: the join", 30)
            require(newcomer.get_feed(feed)["role"] == "writer", "the join has ended, but the feed has no role")
        finally:
            tracer.terminate()
