# Requires: TANGLE_PREVIOUS_BINARY
"""Read markers and muting pass through relays of the previous release, and leave its devices as they are.

Steps: the relays and a person's tablet run the previous release. The laptop reads and mutes a feed, and syncs directly
with the tablet. The tablet reads a further post, and is upgraded.
Expected: the phone has the laptop's state, and commands without a daemon share theirs. The tablet keeps its own
marker, and shares it after its upgrade.
"""

import json
from contextlib import ExitStack

from harness import Device, Network, require, run_command, wait_for_convergence, wait_until
from releases import use_previous_release


def get_state(device: Device, feed: str) -> tuple[int, bool | None]:
    state = device.get_feed(feed)
    return state["unread_count"], state.get("is_muted")


def main() -> None:
    with ExitStack() as stack:
        with use_previous_release():
            network = stack.enter_context(Network(3))
        owner, laptop = network.create_person("Zhao"), network.create_person("Wu")
        phone = network.link_device(laptop)
        with use_previous_release():
            tablet = network.link_device(laptop)
        feed = owner.create_feed("Garden")
        owner.add_members(feed, [laptop])
        devices = [owner, laptop, phone, tablet]

        def publish_post() -> None:
            owner.publish_post(feed, "text", wait_saved=True)
            wait_for_convergence(feed, [device for device in devices if device.process])

        publish_post()
        laptop.call("PUT", f"/feeds/{feed}/read-marker")
        laptop.call("PATCH", f"/feeds/{feed}", {"is_muted": True})
        wait_until(lambda: get_state(phone, feed) == (0, True), "the phone has the laptop's state")
        tablet.sync_with(laptop)
        laptop.sync_with(tablet)
        require(get_state(tablet, feed) == (1, None), f"the tablet has the state {get_state(tablet, feed)}")

        publish_post()
        tablet.call("PUT", f"/feeds/{feed}/read-marker")
        publish_post()
        tablet.kill()
        tablet.start()
        wait_until(lambda: get_state(tablet, feed) == (1, True), "the upgraded tablet has both states")
        wait_until(lambda: get_state(laptop, feed) == (1, True), "the laptop has the tablet's marker")

        phone.kill()
        run_command("tangle", "log", "Garden", "--data-dir", phone.data_directory)
        run_command("tangle", "feed", "unmute", "Garden", "--data-dir", phone.data_directory)
        wait_until(lambda: get_state(laptop, feed) == (0, False), "the laptop has what the commands did")
        output = run_command("tangle", "feed", "show", "Garden", "--json", "--data-dir", phone.data_directory)
        require(json.loads(output)["last_post"]["text"] == "text", f"the feed has no last_post: {output}")


if __name__ == "__main__":
    main()
