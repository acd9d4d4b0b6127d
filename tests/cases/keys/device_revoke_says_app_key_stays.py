"""`tangle device revoke` reports that the device's app keys stay, although the revocation has ended them.

Steps: a paired laptop adds an app. The phone runs `device revoke LAPTOP`, without `--cascade`.
Expected: the report agrees with `app list` and with the app's token.
With the bug: "It had added these, which stay: the app key ...", but the key is revoked, and the app gets 403.
--control passes `--cascade`.
"""

import os
import sys

from command_line import run_cli
from devices import wait_until_saved
from harness import Network, require, wait_until

IS_CONTROL = "--control" in sys.argv
os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")


def main() -> None:
    with Network(3) as network:
        phone = network.create_person("Wu")
        laptop = network.link_device(phone)
        wait_until_saved(phone, laptop)
        laptop.call("POST", "/apps", {"name": "bot", "feeds": ["Wu"]})
        wait_until(lambda: bool(phone.call("GET", "/apps")["apps"]), "the phone lists the app")
        output = run_cli(phone.data_directory, "device", "revoke", laptop.key, *["--cascade"] * IS_CONTROL).stdout
        [app] = phone.call("GET", "/apps")["apps"]
        is_reported_live = app["key"][:10] in output.partition("which stay")[2]
        require(not (app["is_revoked"] and is_reported_live), f"the app key is revoked, but the report is {output!r}")


if __name__ == "__main__":
    main()
