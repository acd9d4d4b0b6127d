"""A dismissal ends the warning about a lapsed member of a converted feed.

Steps: the owner converts a feed. The owner's offline laptop adds a member, is revoked, and reconnects. The owner
dismisses each warning, by the feed ID that it names.
Expected: no warning is left. --control leaves the conversion out.
"""

import sys

from conversions import convert_feed, create_format_1_feed
from harness import Network, wait_until


def main() -> None:
    with Network(3) as network:
        phone, accomplice = network.create_person("Owner"), network.create_person("Accomplice")
        laptop = network.link_device(phone)
        feed = create_format_1_feed(phone, [])
        wait_until(lambda: laptop.get_feed(feed)["role"] == "owner", "setup: the laptop has the feed")
        if "--control" not in sys.argv:
            convert_feed(phone, feed, [laptop])
        laptop.set_online(False)
        laptop.grant_role(feed, [accomplice])
        wait_until(lambda: phone.get_status()["is_current"], "setup: the phone is current")
        phone.call("DELETE", f"/devices/{laptop.key}")
        laptop.set_online(True)
        wait_until(lambda: laptop.get_status()["unsaved_count"] == 0, "setup: the laptop has uploaded its grant")
        wait_until(lambda: phone.get_status()["access_warnings"], "setup: the phone warns of the lapsed member")

        def dismiss_warnings() -> bool:
            for warning in phone.get_status()["access_warnings"]:
                phone.call("POST", f"/feeds/{warning['feed']}/dismissals", {})
            return not phone.get_status()["access_warnings"]

        wait_until(dismiss_warnings, "the dismissals end the warnings", 3)


if __name__ == "__main__":
    main()
