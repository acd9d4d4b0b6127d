"""Without a daemon, `feed grant`, `feed invite` and others wait about 10 s for relays that do not answer.

Steps: stop all relays with SIGSTOP, like a network that drops packets. Time `feed invite` and `feed grant`.
Expected: "Each wait takes at most 3 seconds", so at most 9 s for catching up, the work and the upload. `post`
takes 1.6 s in the same state.
With the bug: 10.8 s each, of which 1.6 s are the catch-up and the rest is one wait.
--control kills the relays, so that connections are refused.
"""

import os
import sys
import time

from command_line import create_identity, run_json
from harness import Network, require

IS_CONTROL = "--control" in sys.argv
os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")


def main() -> None:
    with Network(3) as network:
        phone, _ = create_identity(network, "Wu")
        contact = run_json(create_identity(network, "Zhao")[0], "contact")["contact"]
        for relay in network.relays:
            relay.kill() if IS_CONTROL else relay.pause()
        durations = {}
        for arguments in (("invite", "Wu"), ("grant", "Wu", contact)):
            start = time.monotonic()
            run_json(phone, "feed", *arguments)
            durations[arguments[0]] = round(time.monotonic() - start, 1)
        require(max(durations.values()) <= 9, f"expected at most 9 s for each command, got {durations}")


if __name__ == "__main__":
    main()
