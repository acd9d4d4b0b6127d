# Requires: strace TANGLE_PREVIOUS_BINARY
"""After a crash, a text that an event showed as `missing` arrives without a `post_update`.

Steps: Zhao's device gets the restore of a deleted post before its text. Its disk writes take 200 ms (strace). Its
event stream sends `post_update` with the state `missing`, and the daemon is killed. The text reaches the relays,
the daemon restarts, and the client resumes from its last event ID.
Expected: a `post_update` with the text.
With the bug: no event, although the post has its text.
--control kills the daemon 1.5 s after the event.
"""

import os
import subprocess
import sys
import time

from event_streams import read_events
from harness import Network, require, wait_for_convergence
from restores import use_previous_release

IS_CONTROL = "--control" in sys.argv
os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")


def main() -> None:
    with Network(3) as network:
        # This release signs no restore without the text.
        with use_previous_release():
            author = network.create_person("Wu")
        reader = network.create_person("Zhao")
        feed = author.create_feed("Garden")
        author.add_members(feed, [reader])
        post_id = author.publish_post(feed, "x" * 300, wait_saved=True)
        wait_for_convergence(feed, [author, reader])
        author.call("DELETE", f"/posts/{post_id}")
        wait_for_convergence(feed, [author, reader])
        time.sleep(0.5)
        cursor = reader.call("GET", f"/feeds/{feed}/posts")["event_cursor"]
        author.set_online(False)
        author.call("POST", f"/posts/{post_id}/restorations")
        author.sync_with(reader)
        time.sleep(1)

        injection = ["-e", "trace=pwrite64,pwritev", "-e", "inject=pwrite64,pwritev:delay_enter=200000"]
        command = ["strace", "-f", "-o", os.devnull, *injection, "-p", str(reader.process.pid)]
        with subprocess.Popen(command, stderr=subprocess.PIPE) as tracer:
            try:
                require(b"attached" in tracer.stderr.readline(), "strace did not attach")
                event = read_events(reader, f"after={cursor}", idle_timeout=1.5 if IS_CONTROL else 0.1)[-1]
            finally:
                reader.kill()
        require(event["data"]["state"] == "missing", f"expected the state missing, got {event['data']['state']}")
        author.set_online(True)
        reader.start()
        events = read_events(reader, f"after={event['id']}", idle_timeout=5)
        require(bool(reader.call("GET", f"/posts/{post_id}")["text"]), "the text has not arrived")
        require(
            any(event["data"]["text"] for event in events), f"the text arrived, but the stream had the events {events}"
        )


if __name__ == "__main__":
    main()
