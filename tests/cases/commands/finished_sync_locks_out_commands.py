"""A finished `tangle sync` locks out all other commands while a pager holds the output of `tangle log`.

Steps, without a daemon: `tangle sync` runs while the relays are paused for 2 s. Meanwhile `tangle log --all` starts
with a pipe that nobody reads, as with `| less`. The relays resume, and the sync completes. Then run `tangle post`.
Expected: the post is written within 20 s.
With the bug: the sync has removed `api.json`, but keeps the store's lock until the pager ends. The post waits for
the lock, whose timeout is 120 s.
--control reads the output of `tangle log`.
"""

import os
import subprocess
import sys
import time

from harness import Network, find_binary, require

os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")


def main() -> None:
    with Network(3) as network:
        device = network.create_person("Wu")
        feed = device.create_feed("Garden")
        device.publish_backlog(feed, 2000)
        device.publish_post(feed, "last", wait_saved=True)
        device.process.terminate()
        device.process.wait()
        command = [find_binary("tangle"), "--data-dir", str(device.data_directory)]
        processes = []

        def start_command(*arguments: str, stdout: int = subprocess.DEVNULL) -> subprocess.Popen:
            processes.append(subprocess.Popen([*command, *arguments], stdin=subprocess.DEVNULL, stdout=stdout))
            return processes[-1]

        try:
            for relay in network.relays:
                relay.pause()
            sync = start_command("sync")
            time.sleep(1)
            log_output = subprocess.DEVNULL if "--control" in sys.argv else subprocess.PIPE
            start_command("log", feed, "--all", stdout=log_output)
            time.sleep(1)
            for relay in network.relays:
                relay.resume()
            time.sleep(5)
            try:
                exit_code = start_command("post", feed, "hello").wait(20)
            except subprocess.TimeoutExpired:
                sys.exit(f"`tangle post` is still waiting after 20 s; exit code of `tangle sync`: {sync.poll()}")
            require(exit_code == 0, f"`tangle post` exited {exit_code}")
        finally:
            for process in processes:
                process.kill()
                process.wait()


if __name__ == "__main__":
    main()
