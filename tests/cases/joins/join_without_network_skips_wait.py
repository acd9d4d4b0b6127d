"""Without a relay network, a join does not wait for the admin, whose daemon runs and is reachable.

Steps: Wu has no relay network, runs a daemon, and creates an invite. Zhao runs `init --name Zhao --join TICKET`.
Expected: "A join waits 5.5 seconds for an admin", so Zhao has joined.
With the bug: it exits at once with the state `pending` and "You become a member when an admin's device is next
online".
--control gives Wu a relay network.
"""

import os
import sys
import time

from command_line import run_json
from harness import Network, require

IS_CONTROL = "--control" in sys.argv
os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")


def main() -> None:
    with Network(3) as network:
        admin = network.create_person("Wu") if IS_CONTROL else network.start_device("--name", "Wu")
        ticket = admin.call("POST", f"/feeds/{admin.create_feed('Garden')}/invites", {})["ticket"]
        start = time.monotonic()
        state = run_json(network.directory / "zhao", "init", "--name", "Zhao", "--join", ticket)["join"]["state"]
        require(state == "joined", f"expected the state joined, got {state} after {time.monotonic() - start:.2f} s")


if __name__ == "__main__":
    main()
