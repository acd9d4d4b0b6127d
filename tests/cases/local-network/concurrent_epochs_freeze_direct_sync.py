"""After a removal and many offline posts in a large members-only feed, a direct sync freezes both daemons and fails.

Steps: a feed has 2,000 members. The owner removes one. 100 writers that have seen the removal each post once
offline, so each announces an epoch, and then sync with the relays. Two members who are current through the relays
then sync directly.
Expected: the sync succeeds with nothing to transfer, and both daemons go on answering.
With the bug: the sync fails with HTTP 503 after about 30 s, and `GET /v1/status` hangs for as long. The time grows
with members times writers.
--control removes nobody.
"""

import json
import os
import shutil
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import ApiError, Network, run_command, wait_for_convergence, wait_until

MEMBER_COUNT, WRITER_COUNT, MAX_STATUS_DELAY_S = 2000, 100, 3


def main() -> None:
    os.environ.update(TANGLE_NO_DISCOVERY="true", TANGLE_LISTEN="127.0.0.1:0")
    with Network(3) as network, ThreadPoolExecutor(4) as executor:

        def run_member_command(index: int, *arguments: str) -> dict:
            return json.loads(
                run_command("tangle", *arguments, "--data-dir", network.directory / f"member-{index}", "--json")
            )

        def create_member(index: int) -> str:
            run_member_command(
                index,
                "init",
                "--name",
                f"Member {index}",
                *(("--network", network.ticket) if index < WRITER_COUNT else ()),
            )
            contact = run_member_command(index, "contact", "--offline")["contact"]
            if index >= WRITER_COUNT:
                shutil.rmtree(network.directory / f"member-{index}")
            return contact

        def post_offline(index: int) -> None:
            run_member_command(index, "feed", "follow", feed)
            run_member_command(index, "sync")
            run_member_command(index, "post", feed, f"post {index}", "--offline")

        owner, reader, removed = (network.create_person(name) for name in ("Owner", "Reader", "Removed"))
        feed = owner.create_feed("Neighborhood")
        owner.add_members(feed, [reader, removed])
        owner.call(
            "POST",
            f"/feeds/{feed}/grants",
            {"identities": list(executor.map(create_member, range(MEMBER_COUNT - 3))), "role": "writer"},
        )
        if "--control" not in sys.argv:
            owner.call("POST", f"/feeds/{feed}/revocations", {"identities": [removed.identity]})
        wait_until(lambda: owner.get_status()["unsaved_count"] == 0, "the grants are saved", 60)
        list(executor.map(post_offline, range(WRITER_COUNT)))
        list(executor.map(lambda index: run_member_command(index, "sync"), range(WRITER_COUNT)))
        wait_until(lambda: owner.get_feed(feed)["post_count"] == WRITER_COUNT, "the owner has all posts", 60)
        wait_for_convergence(feed, [owner, reader], 60)

        delays_s, is_done = [0.0], threading.Event()

        def measure_status_delay() -> None:
            while not is_done.wait(0.1):
                start_time = time.monotonic()
                try:
                    owner.get_status()
                except TimeoutError:
                    pass
                delays_s.append(time.monotonic() - start_time)

        thread = threading.Thread(target=measure_status_delay)
        thread.start()
        failure_count = 0
        for _ in range(4):
            start_time = time.monotonic()
            try:
                result = owner.sync_with(reader)
            except (ApiError, TimeoutError) as error:
                result, failure_count = error, failure_count + 1
            print(f"direct sync after {time.monotonic() - start_time:.1f} s: {result}")
            if isinstance(result, dict):
                break
        is_done.set()
        thread.join()
        print(f"failed syncs: {failure_count}; longest delay of GET /v1/status: {max(delays_s):.1f} s")
        sys.exit(failure_count > 0 or max(delays_s) > MAX_STATUS_DELAY_S)


if __name__ == "__main__":
    main()
