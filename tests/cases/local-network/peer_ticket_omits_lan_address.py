# Requires: root nft
"""A peer ticket omits the LAN address of a machine with four container networks that are older than its adapter.

Steps: the always-on device has four bridges with addresses, as Docker creates them. Its network adapter is then
created again, as when a USB adapter is plugged in. Its daemon starts, and a neighbor syncs with its peer ticket.
Expected: the sync succeeds. Got: HTTP 503 `peer_unreachable`, since the ticket has only the four bridges'
addresses.
--control has three bridges. Requires root.
"""

import sys

from harness import ApiError
from lan import Lan


def main() -> None:
    with Lan(3) as lan:
        (server, neighbor), _ = lan.provision_people(2, [[0, 1]])
        lan.cut_uplink()
        for index in range(3 if "--control" in sys.argv else 4):
            server.namespace.run_ip(
                f"link add docker{index} type bridge",
                f"addr add 172.{17 + index}.0.1/16 dev docker{index}",
                f"link set docker{index} up",
                f"link add veth{index} type veth peer name container{index}",
                f"link set veth{index} master docker{index} up",
                f"link set container{index} up",
            )
        lan.router.run_ip(
            f"link del {server.port_name}",
            f"link add {server.port_name} type veth peer name eth0 netns {server.namespace.path}",
            f"link set {server.port_name} master br0 up",
        )
        server.namespace.run_ip(f"addr add {server.host}/16 dev eth0", "link set eth0 up")
        for device in (server, neighbor):
            device.arguments.append("--no-discovery")
            device.start()
        try:
            print(neighbor.sync_with(server))
        except ApiError as error:
            sys.exit(str(error))


if __name__ == "__main__":
    main()
