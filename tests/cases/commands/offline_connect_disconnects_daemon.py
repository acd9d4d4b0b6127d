"""`tangle --offline connect TICKET` switches a running daemon offline.

Steps: with a daemon running, run `tangle --offline connect TICKET`; TANGLE_OFFLINE does the same.
Expected: `--offline` "has no effect on a daemon that already runs" (docs/guide/cli.md Conventions).
With the bug: "The device will use this network.", and the daemon has is_online false from then on.
--control leaves out --offline.
"""

import os
import sys

from command_line import run_json
from harness import Network, require

IS_CONTROL = "--control" in sys.argv
os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")


def main() -> None:
    with Network(3) as network:
        device = network.create_person("Wu")
        run_json(device.data_directory, "connect", network.ticket, *([] if IS_CONTROL else ["--offline"]))
        require(device.get_status()["is_online"], "the daemon has is_online false")


if __name__ == "__main__":
    main()
