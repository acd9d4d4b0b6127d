# Requires: TANGLE_PREVIOUS_BINARY
"""Mentions notify a device that is off, by the command line, while two of three relays run the previous release.

Steps: a member subscribes without a daemon. The author mentions the member without a daemon, also after the member has
muted the feed. The push service fails once, and redirects once. Then the operator stops allowing it.
Expected: one notification for each mention that is allowed, no request to the redirect's target, and a member of the
previous release with the same posts.
"""

import json
import time
from contextlib import ExitStack

from harness import Network, require, wait_for_convergence, wait_until
from push_service import PushService
from releases import use_previous_release

from community import run_tangle

# Covers the turns of all homes.
SILENCE_S = 6


def main() -> None:
    service = PushService()
    with ExitStack() as stack:
        with use_previous_release():
            network = stack.enter_context(Network(3))
            old_member = network.create_person("Old")
        config_path = network.directory / "config/relay-0.toml"

        def allow_origin(origin: str) -> None:
            lines = [line for line in config_path.read_text().splitlines(True) if not line.startswith("push_")]
            config_path.write_text(f'push_origins = ["{origin}"]\npush_interval_seconds = 1\n' + "".join(lines))
            network.relays[0].kill()
            network.relays[0].start()

        allow_origin(service.origin)
        author, member = network.create_stranger("Author"), network.create_stranger("吴林")
        feed = author.create_feed("Garden")
        author.add_members(feed, [member, old_member])
        member.kill()
        author.kill()
        path = network.directory / "subscription.json"
        path.write_text(json.dumps(service.create_subscription("/member")))
        run_tangle(member, "notifications", "--subscribe", str(path))

        def mention_member(expected_count: int) -> None:
            run_tangle(author, "post", "Garden", "@吴林 你好")
            if expected_count == len(service.paths):
                time.sleep(SILENCE_S)
            wait_until(lambda: service.paths == ["/member"] * expected_count, f"{expected_count} requests arrive", 20)

        service.next_statuses.append(503)
        mention_member(2)
        service.next_statuses.append(302)
        mention_member(3)
        kinds = [entry["kind"] for entry in run_tangle(member, "notifications")["notifications"]]
        require(kinds == ["mention"] * 2, f"the member lists {kinds}")
        run_tangle(member, "feed", "mute", "Garden")
        mention_member(3)
        run_tangle(member, "feed", "unmute", "Garden")
        mention_member(4)
        allow_origin("https://push.test")
        mention_member(4)
        author.start()
        wait_for_convergence(feed, [author, old_member])


if __name__ == "__main__":
    main()
