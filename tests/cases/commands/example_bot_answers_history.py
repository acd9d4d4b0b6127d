# Requires: node
"""An example bot that starts before its feed has been downloaded answers the feed's old posts.

Steps: a member goes offline, and the owner posts "ping". The member starts the bot, and goes online. The owner pings again.
Expected: the bot answers only the second ping.
With the bug: it answers both.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

from harness import Network, require, wait_for_convergence, wait_until

EXAMPLES_DIRECTORY = Path(__file__).resolve().parents[3] / "examples"

for interpreter, script in ((sys.executable, "python/bot.py"), ("node", "javascript/bot.mjs")):
    with Network(2) as network:
        owner, member = network.create_person("Zhao"), network.create_person("Wu")
        feed = owner.create_feed("Garden")
        owner.add_members(feed, [member])
        wait_for_convergence(feed, [owner, member])
        token = member.call("POST", "/apps", {"name": "bot", "feeds": [feed]})["token"]
        member.set_online(False)
        owner.publish_post(feed, "ping", wait_saved=True)
        arguments = [
            EXAMPLES_DIRECTORY / script,
            member.data_directory / "api.json",
            feed,
            network.directory / "cursor",
        ]
        environment = os.environ | {"TANGLE_TOKEN": token}
        bot = subprocess.Popen(
            [interpreter, *arguments], env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )
        try:
            line = bot.stdout.readline()
            member.set_online(True)
            deadline = time.monotonic() + 30
            while line != "following\n":
                require(line and time.monotonic() < deadline, f"{script} does not follow the feed")
                line = bot.stdout.readline()
            ping = owner.publish_post(feed, "ping")

            def list_answered_ids(device=member, feed=feed) -> list[str]:
                posts = device.call("GET", f"/feeds/{feed}/posts")["posts"]
                return [post["reply_to"] for post in posts if post["text"] == "pong"]

            wait_until(lambda ping=ping: ping in list_answered_ids(), f"{script} answers the new ping")
            require(list_answered_ids() == [ping], f"{script} has answered an old ping")
        finally:
            bot.kill()
