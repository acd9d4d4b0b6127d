# Requires: root nft strace
"""On a LAN without an uplink, a member whose three overlay peers cannot write gets no posts. Requires root and strace.

Steps, with 10 members of one feed on one bridge:
1. Cut the uplink, and find the three peers of the member with the highest key from its TCP connections.
2. Make each fdatasync of those peers fail with ENOSPC. Their programs are unchanged, and go on sending heartbeats.
3. A healthy member publishes 8 posts, each 2 s after the earlier one has arrived.

Expected: every healthy member shows each within 10 s, since all of them can reach each other.
With the bug: the member with the highest key gets them only by an anti-entropy sync, which is due every 20 to 40 s.
--control injects the error into two of the three peers.
"""

import base64
import os
import socket
import subprocess
import sys
import time
from pathlib import Path

from harness import require
from lan import Lan, LanDevice, poll_until

os.environ.pop("TANGLE_NO_DISCOVERY", None)
os.environ.pop("TANGLE_LISTEN", None)
MEMBER_COUNT, TCP_ESTABLISHED = 10, "01"


def list_peer_hosts(device: LanDevice) -> set[str]:
    rows = [line.split() for line in Path(f"/proc/{device.process.pid}/net/tcp").read_text().splitlines()[1:]]
    return {socket.inet_ntoa(bytes.fromhex(row[2][:8])[::-1]) for row in rows if row[3] == TCP_ESTABLISHED}


tracers = []
with Lan() as lan:
    try:
        devices, (feed,) = lan.provision_people(MEMBER_COUNT, [list(range(MEMBER_COUNT))])
        lan.cut_uplink()
        for device in devices:
            device.start()
        time.sleep(10)
        target = max(devices, key=lambda device: base64.b32decode(device.key.upper() + "===="))
        peer_hosts = list_peer_hosts(target)
        peers = [device for device in devices if device.host in peer_hosts]
        print(f"the target has {len(peers)} peers")
        failing_peers = peers[:2] if "--control" in sys.argv else peers
        for peer in failing_peers:
            injection = ["-e", "trace=fdatasync", "-e", "inject=fdatasync:error=ENOSPC"]
            tracers.append(
                subprocess.Popen(["strace", "-qq", "-f", "-o", os.devnull, *injection, "-p", str(peer.process.pid)])
            )
        time.sleep(1)
        healthy_devices = [device for device in devices if device not in failing_peers]
        author = next(device for device in healthy_devices if device is not target and device not in peers)
        durations_s = []
        for post_count in range(1, 9):
            time.sleep(2)
            author.publish_post(feed, "probe")
            elapsed_s = poll_until(
                lambda: all(device.get_feed(feed)["post_count"] == post_count for device in healthy_devices), 120, 0.2
            )
            durations_s.append(float("inf") if elapsed_s is None else elapsed_s)
        print(f"all healthy members showed the posts after {durations_s} s")
        require(max(durations_s) <= 10, f"delivery took {durations_s} s, expected at most 10 s")
    finally:
        for tracer in tracers:
            tracer.terminate()
            tracer.wait()
