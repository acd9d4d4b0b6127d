# Requires: TANGLE_PREVIOUS_BINARY
"""A relay with a full disk keeps the posts whose deletions it has missed until the recipients of its drain are upgraded.

Steps: one of 4 relays is upgraded, and can then write no more. Posts in 12 feeds are deleted. Run `remove-relay` for it,
and upgrade the other relays.
Expected (docs/specification/replication.md): the drain ends only after the upgrade, and each post can be restored.
"""

import contextlib
import json
import resource
import signal
import subprocess
import time

from harness import Network, find_binary, require, run_command, wait_until
from restores import try_restore, use_previous_release


def upgrade_relay(relay):
    relay.process.terminate()
    relay.process.wait()
    relay.start()


# The relays inherit the signal mask, so a write past RLIMIT_FSIZE fails without ending them.
signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGXFSZ})
with contextlib.ExitStack() as stack:
    with use_previous_release():
        network = stack.enter_context(Network(4))
    full_relay, *other_relays = network.relays
    upgrade_relay(full_relay)
    options = ["--network-dir", network.directory / "config"]
    # The one upgraded relay could not store a vouch durably.
    author = network.create_stranger("Author")
    post_ids = [author.publish_post(author.create_feed("Garden"), "t" * 200, wait_saved=True) for _ in range(12)]
    status = json.loads(run_command("tangle", "network", "status", *options, "--wait", "30s", "--json"))
    resource.prlimit(full_relay.process.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    for post_id in post_ids:
        author.call("DELETE", f"/posts/{post_id}")
    wait_until(lambda: author.get_status()["unsaved_count"] == 0, "setup: the deletions are saved", 30)
    command = [find_binary("tangle"), "network", "remove-relay", status["relays"][0]["address"], *options]
    removal = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    stack.callback(removal.kill)
    time.sleep(4)
    require(removal.poll() is None, f"the drain has ended with {removal.returncode} before the upgrade")
    for relay in other_relays:
        upgrade_relay(relay)
    require(removal.wait(60) == 0, "the drain has failed")
    full_relay.kill()
    wait_until(lambda: author.get_status()["is_current"], "the author is current", 30)
    require(all(try_restore(author, post_id) for post_id in post_ids), "a post cannot be restored")
