# Requires: root nft
"""After a direct sync with a stolen device, a feed's revocations exceed the relays' daily quota and are refused.

Steps, with 3 relays, default limits and a members-only feed. The devices reach one relay. Requires root.
1. The owner's stolen `standard` laptop adds 10,800 app keys offline, each with 256 followed IDs as its scope: about
91 MiB of identity posts. It syncs directly with the owner's phone. To save time, copies of its data directory add
300 each.
2. The phone revokes the laptop, removes a member, and publishes a post.

Expected (docs/specification/promises.md, "No quota holds up a removal"): within 10 s the member has no role and reads
no new post. With the bug: the member is still a writer and reads new posts, and the owner's post is unsaved. At 58 MiB
it still passes.
--control adds 300 app keys. Without it, a run takes about 3 minutes and 2 GB of disk.
"""

import base64
import os
import shutil
import sys
import time

from harness import require, wait_until
from lan import Lan, LanDevice, map_parallel

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")
COPY_COUNT, APPS_PER_COPY, SCOPE_FEED_COUNT = 1 if "--control" in sys.argv else 36, 300, 256


def create_device(name: str) -> LanDevice:
    device = LanDevice(phone.namespace, lan.directory / name, phone.port_name, phone.host)
    lan.nodes.append(device)
    return device


with Lan() as lan:
    # Each home has its own quotas. In a large network, all gateways use the same home of a feed.
    lan.set_filter("inet", ["th dport 7401-7402 drop"])
    phone, removed, remaining = (lan.create_person(name) for name in ("Owner", "Removed", "Remaining"))
    feed = phone.create_feed("Garden")
    phone.add_members(feed, [removed, remaining])
    laptop = create_device("laptop").initialize_identity("--link", phone.run_json("device", "invite")["ticket"])
    laptop.start()
    wait_until(lambda: laptop.get_feed(feed)["role"] == "owner", "the laptop has the feed")
    laptop.set_online(False)
    scope = [base64.b32encode(os.urandom(32)).decode().lower().rstrip("=") for _ in range(SCOPE_FEED_COUNT)]
    for scope_feed in scope:
        laptop.follow_feed(scope_feed)
    laptop.kill()

    def add_apps(copy_index: int) -> None:
        copy = create_device(f"copy-{copy_index}")
        shutil.copytree(laptop.data_directory, copy.data_directory)
        copy.arguments.append("--offline")
        copy.start()
        for index in range(APPS_PER_COPY):
            copy.call("POST", "/apps", {"name": f"{copy_index} {index}".ljust(256, '"'), "feeds": scope})
        # A late copy downloads 90 MiB here, which can outlast the timeout of an API call on a loaded machine.
        result = copy.run_cli("sync", phone.get_status()["peer_ticket"], timeout=600)
        require(result.returncode == 0, f"setup: the direct sync failed: {result.stderr[-300:]}")
        copy.wipe()

    map_parallel(add_apps, range(COPY_COUNT), 3)
    print(f"device revoke: is_confirmed {phone.call('DELETE', f'/devices/{laptop.key}')['is_confirmed']}", flush=True)
    time.sleep(10)
    print(f"feed revoke: {phone.call('POST', f'/feeds/{feed}/revocations', {'identities': [removed.identity]})}")
    post_id = phone.publish_post(feed, "by the owner")
    time.sleep(10)
    remaining.publish_post(feed, "10 s after the removal", wait_saved=True)
    time.sleep(2)
    status = phone.get_status()
    print(f"owner's post: is_saved {phone.call('GET', f'/posts/{post_id}')['is_saved']}")
    print(
        f"warnings {[warning['code'] for warning in status['access_warnings']]}, delivery_problem {status['delivery_problem']}"
    )
    laptop.start()
    laptop.set_online(True)
    time.sleep(5)
    print(f"laptop: is_revoked {laptop.get_status()['is_revoked']}, post_count {laptop.get_feed(feed)['post_count']}")
    role, texts = removed.get_feed(feed)["role"], [post["text"] for post in removed.read_timeline(feed)]
    require(
        role is None and not texts,
        f"the removed member has the role {role} and reads {texts}, expected no role and no post",
    )
