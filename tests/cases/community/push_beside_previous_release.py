# Requires: TANGLE_PREVIOUS_BINARY
"""Mentions notify a device that is off, by the command line, while two of three relays run the previous release.

Steps: a member subscribes without a daemon. The author mentions the member without a daemon, also after the member has
muted the feed. The push service fails once, and redirects once. Then the operator stops allowing it.
Expected: one notification for each mention that is allowed, no request to the redirect's target, and a member of the
previous release with the same posts.
"""

import http.server
import json
import threading
import time
from contextlib import ExitStack

from harness import Network, require, wait_for_convergence, wait_until
from releases import use_previous_release

from community import run_tangle

# The base point of P-256 and its scalar 1.
PUBLIC_KEY = "BGsX0fLhLEJH-Lzm5WOkQPJ3A32BLeszoPShOUXYmMKWT-NC4v4af5uO5-tKfA-eFivOM1drMV7Oy7ZAaDe_UfU"
PRIVATE_KEY = "A" * 42 + "E"
# Covers the turns of all homes.
SILENCE_S = 6


class PushService(http.server.ThreadingHTTPServer):
    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), PushHandler)
        self.origin, self.paths, self.next_statuses = f"http://127.0.0.1:{self.server_port}", [], []
        threading.Thread(target=self.serve_forever, daemon=True).start()


class PushHandler(http.server.BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.paths.append(self.path)
        self.send_response(self.server.next_statuses.pop() if self.server.next_statuses else 201)
        self.send_header("Location", f"{self.server.origin}/redirected")
        self.send_header("Content-Length", "0")
        self.end_headers()

    def do_GET(self) -> None:
        self.do_POST()

    def log_message(self, *_: object) -> None:
        pass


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
        keys = {
            "keys": {"p256dh": PUBLIC_KEY, "auth": "A" * 22},
            "vapid_keys": {"public_key": PUBLIC_KEY, "private_key": PRIVATE_KEY},
        }
        path.write_text(json.dumps({"endpoint": f"{service.origin}/member", **keys}))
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
