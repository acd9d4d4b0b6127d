# Requires: root
"""On a new device, `tangle sync` stays for one round trip per feed after all feeds are current.

Steps: a person with 300 feeds links a device over a link with a 100 ms round trip, and runs `sync` there twice.
Expected: the second `sync`, which has no post to transfer, takes under 5 s.
With the bug: each takes about 15 s.
--control runs both on the first device.
"""

import os
import sys
import time

from harness import Network, require, run_command
from link import RELAY_HOST, Link

IS_CONTROL = "--control" in sys.argv
os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")


def main() -> None:
    link = Link()
    with Network(3, RELAY_HOST) as network, link.enter_device_namespace():
        first = network.create_person("Wu")
        for index in range(300):
            first.publish_post(first.create_feed(f"Feed {index}"), "text")
        run_command("tangle", "sync", "--data-dir", first.data_directory)
        link.set_profile("busy")
        ticket = first.call("POST", "/devices/invites", {})["ticket"]
        run_command("tangle", "init", "--link", ticket, "--data-dir", network.directory / "second")
        first.process.terminate()
        first.process.wait()
        data_directory, durations_s = first.data_directory if IS_CONTROL else network.directory / "second", []
        for _ in range(2):
            start = time.monotonic()
            run_command("tangle", "sync", "--data-dir", data_directory)
            durations_s.append(round(time.monotonic() - start, 1))
        print(f"durations_s: {durations_s}")
        require(durations_s[1] < 5, f"the second sync took {durations_s[1]} s, expected under 5 s")


if __name__ == "__main__":
    main()
