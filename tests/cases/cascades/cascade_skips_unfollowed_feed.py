"""`device revoke --cascade` leaves the member that the device added to a feed that the person does not follow.

Steps: Wu owns Garden and has unfollowed it. While her phone is off, her laptop follows Garden, grants Mallory the
role admin, and unfollows again; all of that is saved. The phone then runs `device revoke LAPTOP --cascade` online.
Expected: Mallory is removed: "`--cascade` covers what the subject added".
With the bug: "Revoked the device", with is_confirmed true and no added members. Mallory stays admin and gets a post
saved.
--control keeps Garden followed.
"""

import os
import sys

from command_line import create_identity, link_device, run_cli, run_json
from harness import Network, require

IS_CONTROL = "--control" in sys.argv
os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")


def main() -> None:
    with Network(3) as network:
        phone, _ = create_identity(network, "Wu")
        accomplice, created = create_identity(network, "Mallory")
        feed, laptop = run_json(phone, "feed", "create", "Garden")["id"], network.directory / "laptop"
        laptop_key = link_device(phone, laptop)["key"]
        if not IS_CONTROL:
            run_json(phone, "feed", "unfollow", feed)
        run_json(laptop, "feed", "follow", feed)
        run_json(laptop, "feed", "grant", feed, created["identity"], "--role", "admin")
        if not IS_CONTROL:
            run_json(laptop, "feed", "unfollow", feed)
        run_json(laptop, "sync")

        revocation = run_json(phone, "device", "revoke", laptop_key, "--cascade")
        warnings = [warning["code"] for warning in run_json(phone, "sync")["access_warnings"]]
        run_json(accomplice, "feed", "follow", feed)
        post = run_cli(accomplice, "post", feed, "after the cascade", "--wait")
        require(
            post.returncode != 0,
            f"Mallory: {post.stdout.strip()!r}; the revocation had is_confirmed {revocation['is_confirmed']} and "
            f"added_members {revocation['added_members']}; access_warnings: {warnings}",
        )


if __name__ == "__main__":
    main()
