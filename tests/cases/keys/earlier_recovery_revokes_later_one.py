"""A device from an earlier recovery without a network revokes the key of a later, complete recovery when it first
connects.

Steps: Wu runs `init --recover` without a network on a laptop, and leaves it. Later she runs `init --recover
--network` on her new phone, and posts. Later still she runs `tangle connect` on the laptop.
Expected: the phone keeps its access: "recovery is final", and older keys "take no access from the new key".
With the bug: `connect` succeeds without a word about it, and the phone's next post fails with "this device's key
has been revoked".
The laptop then also gets the identity log by an import, since `connect` may refuse.
--control connects the laptop before the phone's recovery.
"""

import os
import sys
import time

from command_line import create_identity, run_cli, run_json
from harness import Network, require

IS_CONTROL = "--control" in sys.argv
os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")


def main() -> None:
    with Network(3) as network:
        phrase = create_identity(network, "Wu")[1]["recovery_phrase"]
        laptop, phone = network.directory / "laptop", network.directory / "phone"
        run_json(laptop, "init", "--recover", stdin=phrase)
        if IS_CONTROL:
            run_json(laptop, "init", "--recover", "--network", network.ticket, stdin=phrase)
        time.sleep(2)
        run_json(phone, "init", "--recover", "--network", network.ticket, stdin=phrase)
        run_json(phone, "post", "Wu", "from the new phone", "--wait")
        run_cli(laptop, "connect", network.ticket)
        for source, destination in ((phone, laptop), (laptop, phone)):
            archive = network.directory / f"{source.name}.export"
            run_json(source, "export", archive)
            run_json(destination, "import", archive)
        post = run_cli(phone, "post", "Wu", "after the laptop connected", "--wait")
        require(post.returncode == 0, f"the phone cannot post: {post.stderr.splitlines()[:1]}")


if __name__ == "__main__":
    main()
