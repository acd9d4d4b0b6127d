"""`--cascade` neither removes nor reports an admin whom a stolen device admitted with an invite.

Steps: Wu's stolen laptop creates an invite with the role admin, and goes offline. Mallory uses it, and Wu's phone,
whose daemon runs, answers the request unattended. The phone runs `device revoke LAPTOP --cascade`.
Expected: Mallory is removed, or at least reported.
With the bug: "Revoked the device", with no added member and no warning. Mallory stays admin, and reads new posts.
--control leaves the laptop online, so that it answers the request itself.
--admin uses a second admin in place of the laptop, and `feed revoke --cascade`.
"""

import os
import sys
import time

from command_line import run_cli
from devices import wait_until_saved
from harness import Network, require, wait_for_convergence

IS_CONTROL = "--control" in sys.argv
os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")


def main() -> None:
    with Network(3) as network:
        phone, accomplice = network.create_person("Wu"), network.create_person("Mallory")
        feed = phone.create_feed("Garden")
        if "--admin" in sys.argv:
            issuer = network.create_person("Zhao")
            phone.add_members(feed, [issuer], "admin")
            revoke_arguments = ["feed", "revoke", feed, issuer.identity]
        else:
            issuer = network.link_device(phone)
            revoke_arguments = ["device", "revoke", issuer.key]
        wait_for_convergence(feed, [phone, issuer])
        ticket = issuer.call("POST", f"/feeds/{feed}/invites", {"role": "admin"})["ticket"]
        wait_until_saved(issuer)
        if not IS_CONTROL:
            issuer.kill()
        join = accomplice.call("POST", "/joins", {"ticket": ticket, "timeout_s": 20})
        require(join["state"] == "joined", f"expected the state joined, got {join}")
        wait_for_convergence(feed, [phone, accomplice])
        result = run_cli(phone.data_directory, *revoke_arguments, "--cascade")
        require(result.returncode == 0, f"the revocation failed: {result.stderr}")
        time.sleep(2)
        members = phone.call("GET", f"/feeds/{feed}/members")["members"]
        roles = [member["role"] for member in members if member["identity"] == accomplice.identity]
        warnings = [warning["code"] for warning in phone.get_status()["access_warnings"]]
        require(not roles, f"Mallory has the role {roles} after {result.stdout.strip()!r}; warnings: {warnings}")


if __name__ == "__main__":
    main()
