# Requires: TANGLE_PREVIOUS_BINARY
"""Devices and relays of the previous release keep working beside a feed of post format 2.

Steps: a person with a laptop of the previous release creates such a feed on an upgraded phone. Then another person
creates one on a network whose relays have the previous release, and those relays are upgraded.
Expected: the laptop stays current, gets no post of the feed, refuses its export, and shows it after an upgrade. With
the earlier relays the phone names the reason for its unsaved posts, its other feeds work, and the upgrade saves them.
"""

import contextlib
import os
import subprocess
from collections.abc import Iterator

import harness
from harness import Network, require, run_command, wait_for_convergence, wait_until

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")
PREVIOUS_BINARY = os.environ["TANGLE_PREVIOUS_BINARY"]


@contextlib.contextmanager
def use_previous_release() -> Iterator[None]:
    find_binary, harness.find_binary = harness.find_binary, lambda _: PREVIOUS_BINARY
    try:
        yield
    finally:
        harness.find_binary = find_binary


def check_previous_device() -> None:
    with Network(3) as network:
        phone = network.create_person("Wu")
        with use_previous_release():
            laptop = network.link_device(phone)
        new_feed = phone.call("POST", "/feeds", {"name": "New", "format": 2})["id"]
        phone.publish_post(new_feed, "in format 2", wait_saved=True)
        old_feed = phone.call("POST", "/feeds", {"name": "Old"})["id"]
        phone.publish_post(old_feed, "in format 1", wait_saved=True)
        wait_for_convergence(old_feed, [phone, laptop])
        wait_until(lambda: laptop.get_feed(new_feed)["is_current"], "the laptop has synced the new feed")
        wait_until(lambda: laptop.get_status()["is_current"], "the laptop is current")
        laptop.publish_post(old_feed, "from the laptop", wait_saved=True)
        summary = laptop.get_feed(new_feed)
        require((summary["post_count"], summary["held_count"]) == (0, 0), f"the laptop got posts: {summary}")

        for device in (phone, laptop):
            device.set_online(False)
        export = network.directory / "export"
        run_command("tangle", "export", export, "--feed", new_feed, "--data-dir", phone.data_directory)
        command = [PREVIOUS_BINARY, "import", export, "--data-dir", laptop.data_directory]
        result = subprocess.run(command, capture_output=True, text=True)
        require(result.returncode != 0 and "version 2" in result.stderr, f"the import says: {result.stderr}")

        for relay in network.relays:
            relay.kill()
        for device in (phone, laptop):
            device.set_online(True)
        for opener, acceptor in ((phone, laptop), (laptop, phone)):
            phone.publish_post(old_feed, "directly")
            opener.sync_with(acceptor)
            wait_for_convergence(old_feed, [phone, laptop])
        require(laptop.get_feed(new_feed)["held_count"] == 0, "the direct sync gave the laptop posts")
        laptop.kill()
        laptop.start()
        laptop.sync_with(phone)
        require(laptop.read_timeline(new_feed) == phone.read_timeline(new_feed), "the upgraded laptop lacks posts")


def check_previous_relays() -> None:
    with contextlib.ExitStack() as stack:
        with use_previous_release():
            network = stack.enter_context(Network(3))
        phone = network.create_person("Zhao")
        new_feed = phone.call("POST", "/feeds", {"name": "New", "format": 2})["id"]
        phone.publish_post(new_feed, "in format 2")
        phone.publish_post(phone.call("POST", "/feeds", {"name": "Old"})["id"], "in format 1", wait_saved=True)
        wait_until(lambda: "needs an upgrade" in str(phone.get_status()), "the status names the cause", 30)
        require(not phone.get_feed(new_feed)["is_current"], "the feed is current on relays that cannot store it")
        for relay in network.relays:
            relay.kill()
            relay.start()
        wait_until(lambda: phone.get_status()["unsaved_count"] == 0, "the upgraded relays save the posts", 60)


check_previous_device()
check_previous_relays()
