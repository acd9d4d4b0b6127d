"""`device revoke OWN_KEY --cascade` revokes every `manage` device without --force.

Steps: the phone pairs a laptop with --manage, and then runs `device revoke PHONE_KEY --cascade`.
Expected: an error, or a live `manage` key afterwards: the last `manage` device goes only with --force.
With the bug: exit code 0, and both keys are revoked. Only the 24 words can add a device.
--control leaves out --cascade.
"""

import os
import sys

from command_line import create_identity, link_device, run_cli, run_json
from harness import Network, require

IS_CONTROL = "--control" in sys.argv
os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")


def main() -> None:
    with Network(3) as network:
        (phone, created), laptop = create_identity(network, "Wu"), network.directory / "laptop"
        link_device(phone, laptop, "--manage")
        result = run_cli(phone, "device", "revoke", created["key"], *([] if IS_CONTROL else ["--cascade"]))
        devices = run_json(laptop, "device", "list")["devices"]
        require(
            any(device["level"] == "manage" and not device["is_revoked"] for device in devices),
            f"no `manage` key is live after exit code {result.returncode}",
        )


if __name__ == "__main__":
    main()
