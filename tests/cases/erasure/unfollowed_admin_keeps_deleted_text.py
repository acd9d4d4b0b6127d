"""A request to join makes an admin download the texts of an unfollowed feed, which are then neither evicted nor erased.

Steps: an admin with a storage budget unfollows a public feed that has an invite. The owner publishes 10,000 posts.
A newcomer joins. Once the admin's temporary sync has ended, the owner deletes a post.
Expected: an unfollowed feed's texts are evicted, and a deleted text leaves members' disks within a minute.
With the bug: the admin keeps all new texts despite the budget, and its API returns the deleted one as `original`.
--control leaves out the request to join.
"""

import sys
import time

from harness import ApiError, Device, Network, require, wait_for_convergence, wait_until

TEXT = "a text that its author deletes"
LOOKUP_DURATION_S = 20
ERASURE_TIMEOUT_S = 62


def has_text_on_disk(device: Device) -> bool:
    return any(TEXT.encode() in path.read_bytes() for path in device.data_directory.rglob("*") if path.is_file())


def read_text(device: Device, post: str) -> str | None:
    try:
        return device.call("GET", f"/posts/{post}")["text"]
    except ApiError:
        return None


with Network(3) as network:
    owner, admin, newcomer = (network.create_person(name) for name in ("Wu", "Zhao", "Carol"))
    feed = owner.create_feed("Garden", is_public=True)
    owner.add_members(feed, [admin], "admin")
    ticket = owner.call("POST", f"/feeds/{feed}/invites", {})["ticket"]
    owner.publish_post(feed, "after the invite", wait_saved=True)
    wait_for_convergence(feed, [owner, admin])
    wait_until(lambda: admin.call("GET", f"/feeds/{feed}/invites")["invites"], "the admin has the invite")
    admin.call("PATCH", "/storage", {"budget_bytes": 100_000})
    admin.call("DELETE", f"/feeds/{feed}/subscription")
    time.sleep(2)
    owner.publish_backlog(feed, 10_000)
    post = owner.publish_post(feed, TEXT, wait_saved=True)
    if "--control" not in sys.argv:
        newcomer.call("POST", "/joins", {"ticket": ticket})
    time.sleep(LOOKUP_DURATION_S)
    owner.call("DELETE", f"/posts/{post}")
    deadline = time.monotonic() + ERASURE_TIMEOUT_S
    while has_text_on_disk(admin) and time.monotonic() < deadline:
        time.sleep(1)
    require(
        not has_text_on_disk(admin),
        f"the unfollowed admin still has the deleted text after {ERASURE_TIMEOUT_S} s; its API returns "
        f"{read_text(admin, post)!r}, and it uses {admin.call('GET', '/storage')['disk_bytes']} bytes",
    )
