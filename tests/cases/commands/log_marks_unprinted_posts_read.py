"""`tangle log` marks posts as read that arrived after it had fetched its last page.

Steps: a member runs `log --all` into a pipe that is not yet read, as with a pager. Five posts arrive. The pipe is read.
Expected: each of the five posts is printed or stays unread.
With the bug: none is printed, and unread_count is 0.
--control reads the pipe before the five posts arrive.
"""

import subprocess
import sys

from harness import Network, find_binary, require, wait_for_convergence, wait_until

IS_CONTROL = "--control" in sys.argv
LATE_POST_COUNT = 5


def main() -> None:
    with Network(3) as network:
        owner, member = network.create_person("Zhao"), network.create_person("Wu")
        feed = owner.create_feed("Garden")
        owner.add_members(feed, [member])
        # 600 posts fit one page, and exceed the capacity of a pipe.
        owner.publish_backlog(feed, 600)
        owner.publish_post(feed, "end of the backlog", wait_saved=True)
        wait_for_convergence(feed, [owner, member])
        command = [find_binary("tangle"), "log", feed, "--all", "--data-dir", member.data_directory]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
            output = process.stdout.read() if IS_CONTROL else process.stdout.readline()
            for _ in range(LATE_POST_COUNT):
                owner.publish_post(feed, "late post", wait_saved=True)
            wait_for_convergence(feed, [owner, member])
            output += process.stdout.read()
        printed_count, unread_count = output.count("late post"), member.get_feed(feed)["unread_count"]
        require(
            printed_count + unread_count == LATE_POST_COUNT,
            f"of {LATE_POST_COUNT} late posts, printed_count is {printed_count} and unread_count is {unread_count}",
        )
        follow_command = [*command[:3], "-n", "1", "--follow", *command[4:]]
        with subprocess.Popen(follow_command, stdout=subprocess.PIPE, text=True) as process:
            try:
                wait_until(lambda: member.get_feed(feed)["unread_count"] == 0, "--follow has printed the history")
                owner.publish_post(feed, "live post")
                require(any("live post" in line for line in process.stdout), "--follow does not print the live post")
                wait_until(lambda: member.get_feed(feed)["unread_count"] == 0, "the printed live post is read")
            finally:
                process.kill()


if __name__ == "__main__":
    main()
