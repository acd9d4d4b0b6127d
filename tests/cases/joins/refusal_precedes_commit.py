# Requires: strace
"""A publish is refused because of a demotion that the device's later reads do not show yet.

Steps: a member's `fdatasync` takes 1 s (strace). The owner demotes the member to `reader`. The member publishes
until it gets a 403, and then reads its role.

Expected: `reader`, since the 403 said so. Got: `writer`. Reads show committed posts, but a refusal is sent before
the commit of the revocation that causes it. Without the delay, the window is a few milliseconds under load.

`--control` leaves out the delay, and reads 0.5 s later.
"""

import subprocess
import sys
import time

from harness import Network, require

is_control = "--control" in sys.argv

with Network(3) as network:
    owner, member = network.create_person("Owner"), network.create_person("Member")
    feed = owner.create_feed("Garden")
    owner.add_members(feed, [member])
    member.publish_post(feed, "before", wait_saved=True)
    time.sleep(1)
    delay_us = 1 if is_control else 1_000_000
    injection = ["-e", "trace=fdatasync", "-e", f"inject=fdatasync:delay_exit={delay_us}"]
    tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", *injection, "-p", str(member.process.pid)])
    try:
        time.sleep(0.5)
        owner.grant_role(feed, [member], "reader")
        time.sleep(0.1)
        if not any(member.is_publish_refused(feed) for _ in range(10)):
            print("the demotion refused no publish", file=sys.stderr)
            sys.exit(2)
        if is_control:
            time.sleep(0.5)
        role = member.get_feed(feed)["role"]
    finally:
        tracer.terminate()
        tracer.wait()
    require(role == "reader", f"role is {role} after a 403 that named the role reader")
