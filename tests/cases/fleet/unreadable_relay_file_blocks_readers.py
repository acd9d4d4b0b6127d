# Requires: strace
"""A lasting read error in one file of one relay keeps its devices from their feeds for good, although two homes are
intact.

Steps: 3 relays. A member of 20 feeds is offline while a post is saved in each. Reads of the log file of the
member's gateway then fail with EIO, as on bad sectors; its writes and all other files work. The member goes online
and posts.
Expected: within 10 s the member has the posts from another home and its own post is saved, and the relay's status
shows the fault.
With the bug: after 40 s the member has none of the posts, its own is unsaved, and it is still connected to that
relay. `network status --wait` passes, and /readyz is 200.
--control kills that relay instead. Requires strace.
"""

import subprocess
import sys
import time
import tomllib
import urllib.error
import urllib.request

from harness import Network, allocate_address, find_binary, wait_until

FEED_COUNT, OBSERVATION_S = 20, 40


def main() -> None:
    with Network(3) as network:
        metrics_addresses = []
        for relay in network.relays:
            metrics_addresses.append(allocate_address())
            relay.kill()
            relay.arguments += ["--metrics", metrics_addresses[-1]]
            relay.start()
        author, reader = network.create_person("Author"), network.create_person("Reader")
        feeds = [author.create_feed(f"Feed {index}") for index in range(FEED_COUNT)]
        for feed in feeds:
            author.add_members(feed, [reader])
        wait_until(lambda: reader.get_status()["is_current"], "the reader is current")
        roster = tomllib.loads((network.directory / "config" / "relay-0.toml").read_text())["signed_roster"]["roster"][
            "relays"
        ]
        gateway_address = reader.get_status()["relay_address"]
        gateway_index = [relay["address"] for relay in roster].index(gateway_address)
        gateway = network.relays[gateway_index]
        reader.set_online(False)
        for feed in feeds:
            author.publish_post(feed, "news", wait_saved=True)
        time.sleep(2)

        tracer = None
        try:
            if "--control" in sys.argv:
                gateway.kill()
            else:
                path, calls = next(gateway.data_directory.rglob("00000001.log")), "pread64,preadv2"
                command = ["strace", "-qq", "-f", "-o", "/dev/null", "-p", str(gateway.process.pid), "-P", path]
                tracer = subprocess.Popen([*command, "-e", f"trace={calls}", "-e", f"inject={calls}:error=EIO"])
            time.sleep(1)
            reader.set_online(True)
            reader.publish_post(feeds[0], "reply")
            start_time = time.monotonic()
            while True:
                received_count = sum(post["text"] == "news" for feed in feeds for post in reader.read_timeline(feed))
                duration_s, status = time.monotonic() - start_time, reader.get_status()
                if (received_count == FEED_COUNT and status["unsaved_count"] == 0) or duration_s > OBSERVATION_S:
                    break
                time.sleep(0.2)
            is_same_gateway = status["relay_address"] == gateway_address
            print(
                f"after {duration_s:.1f} s: {received_count} of {FEED_COUNT} posts, {status['unsaved_count']} unsaved, same gateway: {is_same_gateway}"
            )
            if tracer:
                command = [
                    find_binary("tangle"),
                    "network",
                    "status",
                    "--network-dir",
                    network.directory / "config",
                    "--wait",
                    "3s",
                ]
                print(
                    f"network status --wait exited {subprocess.run(command, capture_output=True, timeout=30).returncode}"
                )
                try:
                    print(
                        f"/readyz: {urllib.request.urlopen(f'http://{metrics_addresses[gateway_index]}/readyz', timeout=5).status}"
                    )
                except urllib.error.HTTPError as error:
                    print(f"/readyz: {error.code}")
            sys.exit(duration_s > 10)
        finally:
            if tracer:
                tracer.kill()
                tracer.wait()


if __name__ == "__main__":
    main()
