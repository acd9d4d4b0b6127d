# Expected failure: \d+ of 20 notifications were not repeated after one 503
"""A relay does not retry a push notification after a server error while other notifications are queued.

Steps: five people with four devices each subscribe at one service, and one post mentions them. The service holds its
responses for 3 s, so that the 8 threads of one of the two relays are busy. It answers each subscription's first
request with 503.
Expected: a server error is retried, so the service accepts a notification for each subscription.
Actual: a request that fails while the relay's queue is not empty is dropped.
With --control, the post mentions one person, so no request is queued.
"""

import sys
import time
from pathlib import Path

from harness import Network, require, wait_until
from lan import poll_until
from push_service import PushHandler, PushService

RESPONSE_DELAY_S = 3


class FailingHandler(PushHandler):
    def do_POST(self) -> None:  # noqa: N802
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        service.release_time = service.release_time or time.monotonic() + RESPONSE_DELAY_S
        time.sleep(max(0, service.release_time - time.monotonic()))
        is_retry = self.path in failed_paths
        (accepted_paths if is_retry else failed_paths).add(self.path)
        self.send_response(201 if is_retry else 503)
        self.send_header("Content-Length", "0")
        self.end_headers()


def mention_people(person_count: int) -> None:
    author.publish_post(feed, " ".join(f"@Member{index}" for index in range(person_count)))


def probe_subscriptions() -> bool:
    mention_people(5)
    return poll_until(lambda: len(set(service.paths)) == 20, 3) is not None


service, failed_paths, accepted_paths = PushService(), set(), set()
service.socket.listen(64)
with Network(2) as network:
    for relay in network.relays:
        relay.kill()
        path = Path(relay.arguments[-1])
        path.write_text(f'push_origins = ["{service.origin}"]\npush_interval_seconds = 1\n' + path.read_text())
        relay.start()
    author, people = network.create_person("Author"), [network.create_person(f"Member{index}") for index in range(5)]
    feed = author.create_feed("Garden")
    author.add_members(feed, people)
    for person in people:
        for device in [person, *(network.link_device(person) for _ in range(3))]:
            device.call("GET", "/status?wait=current")
            device.call("PUT", "/push-subscription", service.create_subscription(f"/{device.key}"))
    wait_until(probe_subscriptions, "setup: each subscription gets a notification", 60)
    time.sleep(3)

    service.release_time, service.RequestHandlerClass = None, FailingHandler
    person_count = 1 if "--control" in sys.argv else 5
    expected_count = 4 * person_count
    mention_people(person_count)
    wait_until(lambda: len(failed_paths) == expected_count, "setup: each subscription gets a first request", 60)
    poll_until(lambda: len(accepted_paths) == expected_count, 10)
    lost_count = expected_count - len(accepted_paths)
    require(lost_count == 0, f"{lost_count} of {expected_count} notifications were not repeated after one 503")
