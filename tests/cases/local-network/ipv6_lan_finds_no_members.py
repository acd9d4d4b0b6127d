# Requires: root nft
"""On a LAN with only IPv6 addresses, default daemons do not find each other, and their peer tickets name 127.0.0.1.

Steps: two members have addresses in fd00::/64 and no IPv4 address. The relays are unreachable. Both run
`tangle daemon`, and one posts. The other then runs `tangle sync PEER_TICKET`.
Expected: the post arrives within 10 s, and the ticket works. It does not work from an address of another network.
With the bug: it does not arrive, and the sync fails with "cannot connect to the peer at 127.0.0.1".
--control starts the daemons with `--listen [::]:0`.
"""

import os
import sys

from harness import require
from lan import Lan, poll_until

os.environ.pop("TANGLE_NO_DISCOVERY", None)
with Lan(3) as lan:
    (author, reader), (feed,) = lan.provision_people(2, [[0, 1]])
    lan.cut_uplink()
    for index, device in enumerate((author, reader), 1):
        device.namespace.run_ip(
            "addr flush dev eth0",
            f"addr add fe80::{index}/64 dev eth0 nodad",
            f"addr add fd00::{index}/64 dev eth0 nodad",
        )
        if "--control" in sys.argv:
            device.arguments += ["--listen", "[::]:0"]
        device.start()
    author.publish_post(feed, "Hello")
    duration_s = poll_until(lambda: "Hello" in reader.read_texts(feed), 20)
    result = reader.run_cli("sync", author.get_status()["peer_ticket"])
    print(f"seconds until delivery: {duration_s}; sync PEER_TICKET exited {result.returncode}: {result.stderr.strip()}")
    require(duration_s is not None and duration_s <= 10, "the post did not arrive within 10 s")
    require(result.returncode == 0, "the peer ticket does not work")
    if "--control" not in sys.argv:
        reader.kill()
        reader.namespace.run_ip(
            "addr del fd00::2/64 dev eth0", "addr add fd01::2/64 dev eth0 nodad", "route add fd00::/64 dev eth0"
        )
        author.namespace.run_ip("route add fd01::/64 dev eth0")
        result = reader.run_cli("sync", author.get_status()["peer_ticket"], "--no-discovery")
        require(result.returncode == 1, "the default listener took an IPv6 connection from another network")
        author.kill()
        author.arguments += ["--listen", "[::]:0"]
        author.start()
        reader.run_json("sync", author.get_status()["peer_ticket"], "--no-discovery")
