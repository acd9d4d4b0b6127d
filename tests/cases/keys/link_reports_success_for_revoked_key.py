"""`tangle init --link` reports success for a key that the relays already count as revoked.

Steps: the phone revokes a `manage` laptop that is offline. The laptop, unaware, pairs a tablet directly. The tablet
reaches the relays during `init --link`.
Expected: an error, or a warning that the new key is revoked.
With the bug: exit code 0 and "This is now a device of Wu". The tablet's own status, read offline afterwards, has
`is_revoked`.
--control leaves out the revocation.
"""

import json
import os
import sys

from command_line import run_cli
from devices import wait_until_saved
from harness import Network, require

IS_CONTROL = "--control" in sys.argv
os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")


def main() -> None:
    with Network(3) as network:
        phone = network.create_person("Wu")
        laptop = network.link_device(phone, "manage")
        wait_until_saved(phone, laptop)
        laptop.set_online(False)
        if not IS_CONTROL:
            require(phone.call("DELETE", f"/devices/{laptop.key}")["is_confirmed"], "the revocation is not confirmed")
        tablet = network.directory / "tablet"
        result = run_cli(tablet, "init", "--link", laptop.call("POST", "/devices/invites", {})["ticket"])
        if result.returncode == 0 and "revoked" not in result.stdout + result.stderr:
            status = json.loads(run_cli(tablet, "--offline", "--json", "status").stdout)
            require(not status["is_revoked"], f"the key is revoked, but init printed {result.stdout.strip()!r}")


if __name__ == "__main__":
    main()
