"""After a recovery without a relay, an interrupted direct sync loses the shared feeds for all later direct syncs.

Steps: the relays are down. A person recovers without a network, and syncs with a member who has a small and a large
shared feed. The member's daemon is killed during the download, and restarts. The error says "what was transferred is
kept, so try again", and the person repeats `tangle sync PEER_TICKET`. --control does not kill the member's daemon.
Expected (docs/guide/devices.md): the sync brings the shared feeds.
Actual: it exits 0, and the device follows no feed, not even the small one. The feed search omits every feed that is in
the store, also if the interrupted sync has not followed it.
"""

import subprocess
import sys

from command_line import create_command, list_feed_names, run_cli, run_json
from devices import create_device, wait_until_saved
from harness import Device, Network, require, wait_until

BACKLOG_POST_COUNT = 60_000
is_control = "--control" in sys.argv

with Network(3) as network:
    lost, created = create_device(network, "--name", "Ana")
    phrase, member = created["recovery_phrase"], network.create_person("Bo")
    feeds = [member.create_feed(name) for name in ("Large", "Small")]
    for feed in feeds:
        member.add_members(feed, [lost])
        lost.publish_post(feed, "before the loss", wait_saved=True)
    wait_until(lambda: all(member.get_feed(feed)["post_count"] for feed in feeds), "the member has both posts")
    wait_until_saved(lost, member)
    lost.kill()
    for relay in network.relays:
        relay.kill()
    member.publish_backlog(feeds[0], BACKLOG_POST_COUNT)

    directory = network.directory / "recovered"
    recovered = Device(directory, run_json(directory, "init", "--recover", stdin=phrase))
    network.devices.append(recovered)
    recovered.start()
    command = create_command(directory, "sync", member.get_status()["peer_ticket"])
    with subprocess.Popen(command, stdin=subprocess.PIPE, text=True) as process:
        process.stdin.write(phrase)
        process.stdin.close()
        wait_until(lambda: recovered.get_status()["received_post_count"] > 1000, "the download has started", 30)
        if not is_control:
            member.kill()
    require(process.returncode == (0 if is_control else 1), f"setup: the first sync exited {process.returncode}")
    if not is_control:
        member.start()

    result = run_cli(directory, "sync", member.get_status()["peer_ticket"], stdin=phrase)
    require(result.returncode == 0, f"the repeated sync exited {result.returncode}: {result.stderr}")
    names = list_feed_names(directory)
    require({"Large", "Small"} <= set(names), f"the repeated sync succeeded, and the recovered device follows {names}")
