# Requires: TANGLE_RELEASED_BINARY
"""An app on 5e1c89f8, which signs them unchecked, files a report and clears its person's reaction.

Expected: the person's device ignores both, and still honours the app's clearing of its own reaction.
"""

import json
import subprocess

from command_line import create_command, run_json
from devices import get_post
from harness import Network, require, wait_until
from releases import use_released_binary

with Network(3) as network:
    owner = network.create_person("Owner")
    feed = owner.create_feed("Garden")
    post = owner.publish_post(feed, "hello", wait_saved=True)
    run_json(owner.data_directory, "react", post, "👍")
    directory = network.directory / "app"
    with use_released_binary():
        command = create_command(directory, "--json", "app", "request", "Rota", "--network", network.ticket)
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as process:
            try:
                ticket = json.loads(process.stdout.readline())["ticket"]
                owner.call("POST", "/app-approvals", {"ticket": ticket, "feeds": [feed]})
                process.wait(30)
            finally:
                process.kill()
        run_json(directory, "sync")
        run_json(directory, "report", post, "by the app")
        for arguments in (["👍", "--undo"], ["🌱"], ["🌱", "--undo"]):
            run_json(directory, "react", post, *arguments)
        run_json(directory, "post", feed, "last", "--wait")
    wait_until(lambda: owner.get_feed(feed)["post_count"] == 2, "the app's posts arrive", 30)
    emojis = [reaction["emoji"] for reaction in get_post(owner, post)["reactions"]]
    require(emojis == ["👍"], f"the post has the reactions {emojis}")
    require(not owner.call("GET", f"/feeds/{feed}/reports")["reports"], "the app's report is listed")
