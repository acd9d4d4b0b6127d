# Requires: TANGLE_PREVIOUS_BINARY
# Variants: --mixed
"""A holder answers requests for epochs although relays of the previous release grant no leases.

Steps: in each of several feeds, a writer publishes offline under a new epoch while the owner adds a newcomer. Both stop,
and a member imports the posts. With --mixed, that member's gateway is the only upgraded one of five relays, so it is a
home of only some feeds.
Expected: the newcomer reads every post within 10 s of its arrival.
"""

import json
import sys
from contextlib import ExitStack

from harness import Network, run_command, wait_for_convergence, wait_until
from releases import use_previous_release

FEED_COUNT = 8


def main() -> None:
    with ExitStack() as stack:
        with use_previous_release():
            network = stack.enter_context(Network(5))
            arguments = ["network", "status", "--network-dir", network.directory / "config", "--wait", "30s", "--json"]
            addresses = [report["address"] for report in json.loads(run_command("tangle", *arguments))["relays"]]
        names = ("Owner", "Writer", "Removed", "Member", "Newcomer")
        owner, writer, removed, member, newcomer = (network.create_stranger(name) for name in names)
        feeds = [owner.create_feed(f"Garden {index}") for index in range(FEED_COUNT)]
        for feed in feeds:
            owner.add_members(feed, [writer, removed, member])
            owner.call("POST", f"/feeds/{feed}/revocations", {"identities": [removed.identity]})
            wait_for_convergence(feed, [owner, writer, member])
        writer.set_online(False)
        posts = [writer.publish_post(feed, "Written offline") for feed in feeds]
        for feed in feeds:
            owner.add_members(feed, [newcomer])
            wait_for_convergence(feed, [owner, member, newcomer])
        owner.kill()
        if "--mixed" in sys.argv:
            gateway = network.relays[addresses.index(member.get_status()["relay_address"])]
            # A device returns to the gateway that last worked.
            member.set_online(False)
            gateway.kill()
            gateway.start()
            member.set_online(True)
        archive = network.directory / "export"
        run_command("tangle", "export", "--data-dir", writer.data_directory, archive)
        run_command("tangle", "import", "--data-dir", member.data_directory, archive)
        for feed in feeds:
            wait_for_convergence(feed, [member, newcomer], 30)
        wait_until(
            lambda: all(newcomer.call("GET", f"/posts/{post}")["state"] == "original" for post in posts),
            "the newcomer has the keys",
        )


if __name__ == "__main__":
    main()
