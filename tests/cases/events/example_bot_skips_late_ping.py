"""The example bot never answers a ping whose key arrives after its `post` event.

Steps: a writer who has not seen the grant of the bot's person posts "ping" under a new epoch, and goes offline before
sharing that. The owner is offline too. The bot's device gets the post as a file. After 9 s the writer connects, and the
text opens. --control connects the writer at once.
Expected (examples/python/bot.py): each ping is answered exactly once.
Actual: the `post` event has no text, the bot ignores `key` and `post_update`, and the ping stays unanswered.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

import harness
from command_line import run_json
from devices import get_post, wait_until_saved
from harness import Network, require, wait_for_convergence, wait_until

BOT_PATH = Path(harness.__file__).parents[3] / "examples" / "python" / "bot.py"

with Network(3) as network:
    owner, writer, former, host = (network.create_person(name) for name in ("Owner", "Writer", "Former", "Host"))
    feed = owner.create_feed("Garden")
    owner.add_members(feed, [writer, former])
    run_json(owner.data_directory, "feed", "revoke", feed, former.identity)
    wait_for_convergence(feed, [owner, writer])
    writer.set_online(False)
    owner.add_members(feed, [host])
    wait_until_saved(owner, host)
    owner.kill()
    token = run_json(host.data_directory, "app", "add", "bot", "--feed", feed)["token"]
    command = [sys.executable, BOT_PATH, host.data_directory / "api.json", feed, network.directory / "cursor.txt"]
    with subprocess.Popen(command, env=os.environ | {"TANGLE_TOKEN": token}, stdout=subprocess.PIPE) as bot:
        try:
            bot.stdout.readline()
            ping, path = writer.publish_post(feed, "ping"), network.directory / "garden.tangle"
            run_json(writer.data_directory, "export", path, "--feed", feed)
            run_json(host.data_directory, "import", path)
            require(get_post(host, ping)["state"] == "awaiting_key", "setup: the ping does not await its key")
            time.sleep(0 if "--control" in sys.argv else 9)
            writer.set_online(True)
            wait_until(lambda: get_post(host, ping)["text"] == "ping", "the ping opens")
            time.sleep(4)
        finally:
            bot.kill()
    count = [post["text"] for post in host.read_timeline(feed)].count("pong")
    require(count == 1, f"the bot has answered {count} of 1 pings")
