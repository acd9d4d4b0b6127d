"""With a daemon, `tangle sync` exits 0 while a key revocation has not reached the relays, and prints no warning.

Steps: Wu has a role in Garden and has unfollowed it; 30,000 posts have been added since. Offline, Wu revokes a
laptop, and is told to run `tangle sync` when a relay is reachable. The daemon goes online, and Wu runs `tangle
sync`.
Expected: when it exits 0, the status has no `pending_key_revocation`, as without a daemon.
With the bug: exit code 0 with that warning in its own result; Garden has no key notice yet.
--control stops the daemon before `tangle sync`.
"""

import json
import os
import sys

from devices import wait_until_saved
from harness import Network, require, run_command, wait_for_convergence

IS_CONTROL = "--control" in sys.argv
os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")


def main() -> None:
    with Network(3) as network:
        phone, owner = network.create_person("Wu"), network.create_person("Zhao")
        laptop = network.link_device(phone)
        feed = owner.create_feed("Garden")
        owner.add_members(feed, [phone])
        wait_for_convergence(feed, [owner, phone, laptop])
        phone.call("DELETE", f"/feeds/{feed}/subscription")
        wait_until_saved(phone, laptop)
        laptop.kill()
        owner.publish_backlog(feed, 30_000)
        wait_until_saved(owner)
        phone.set_online(False)
        run_command("tangle", "device", "revoke", laptop.key, "--data-dir", phone.data_directory)
        if IS_CONTROL:
            phone.kill()
        else:
            phone.set_online(True)
        status = json.loads(run_command("tangle", "sync", "--json", "--data-dir", phone.data_directory))
        warnings = [warning["detail"] for warning in status["access_warnings"]]
        require(not warnings, f"sync exited 0 with the warnings {warnings}")


if __name__ == "__main__":
    main()
