"""A feed that a device created offline disappears from that device after its key is revoked and it is recovered in
place.

Steps: the laptop creates Trip offline and posts in it. The phone revokes the laptop, which was thought lost. The
laptop syncs, and then runs `init --recover --keep PHONE` in the same data directory, which "keeps the posts there".
It also runs `doctor --repair`, which follows the stored feeds that the feed list has lost
(docs/guide/troubleshooting.md).
Expected: `log Trip` shows the post.
With the bug: "this device knows no feed". `doctor` passes, `--repair` follows 0 feeds, and no command prints the
feed's ID.
--control syncs the laptop before the revocation.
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
        laptop_key = link_device(phone, laptop)["key"]
        run_json(laptop, "--offline", "feed", "create", "Trip")
        run_json(laptop, "--offline", "post", "Trip", "notes from the trip")
        if IS_CONTROL:
            run_json(laptop, "sync")
        run_json(phone, "device", "revoke", laptop_key)
        run_cli(laptop, "sync")
        run_json(laptop, "init", "--recover", "--keep", created["key"], stdin=created["recovery_phrase"])
        run_json(laptop, "sync")
        run_json(laptop, "doctor", "--repair")
        log = run_cli(laptop, "log", "Trip")
        require("notes from the trip" in log.stdout, f"log Trip: {log.stderr.splitlines()[:1]}")


if __name__ == "__main__":
    main()
