"""A recovery through a relay that is not current uploads nothing, so that relay goes on serving the stolen key.

Steps: 2 of 3 relays stop. The owner recovers with --network. The third relay sends the identity log, and the command
lists the stolen key as revoked. The recovered device runs, and stays connected. A member publishes a post.
Expected: within 10 s the relay refuses the stolen key, which does not read the post.
With the bug: the recovered device withholds all uploads until its identity log is current, and the thief reads on.
--control stops only one relay.
"""

import json
import sys
import time

from harness import Device, Network, require, run_command, wait_until


def start_device(name: str, *arguments: str, stdin: str = "") -> tuple[Device, dict]:
    options = ["--network", network.ticket, "--data-dir", network.directory / name, "--json"]
    created = json.loads(run_command("tangle", "init", *arguments, *options, stdin=stdin))
    network.devices.append(Device(network.directory / name, created))
    network.devices[-1].start()
    return network.devices[-1], created


with Network(3) as network:
    stolen, created = start_device("stolen", "--name", "Owner")
    member = network.create_person("Member")
    feed = stolen.create_feed("Garden")
    stolen.add_members(feed, [member])
    stolen.publish_post(feed, "before the theft", wait_saved=True)
    wait_until(lambda: stolen.get_status()["unsaved_count"] == 0, "setup: the identity is saved", 30)
    time.sleep(1)
    for relay in network.relays[: 1 if "--control" in sys.argv else 2]:
        relay.kill()
    time.sleep(8)
    recovered, result = start_device("recovered", "--recover", stdin=created["recovery_phrase"])
    require(stolen.key in json.dumps(result["revoked_keys"]), "setup: the recovery did not list the stolen key")
    wait_until(lambda: recovered.get_status()["is_connected"], "setup: the recovered device is connected", 30)
    time.sleep(15)
    member.publish_post(feed, "after the recovery")
    time.sleep(3)
    print(f"warnings {[warning['code'] for warning in recovered.get_status()['access_warnings']]}")
    texts = [post["text"] for post in stolen.read_timeline(feed)]
    require(
        stolen.get_status()["is_revoked"] and "after the recovery" not in texts,
        f"the stolen key is not revoked at the relay that answered the recovery, and reads {texts}",
    )
