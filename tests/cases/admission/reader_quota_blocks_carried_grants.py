"""A writer who brings 2,000 offline grants to the relays is refused as a reader.

Steps: in an outage, the owner grants 2,000 people a role, and then the writer, who gets the feed by a direct sync and
publishes a post. The owner stops, and the writer connects.
Expected: the writer uploads the feed, and its post is saved within 10 s.
Actual: the relays charge the members' identity posts to the readers' 512 KiB a day, since the upload has not reached
the writer's grant. They refuse it with a retry time of about an hour.
With --control the relays have the writer's grant before the outage.
"""

import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from devices import get_post, wait_until_saved
from harness import Network, require, run_command

MEMBER_COUNT = 2000


def create_contact(data_directory):
    run_command("tangle", "init", "--name", data_directory.name, "--data-dir", data_directory)
    contact = run_command("tangle", "contact", "--data-dir", data_directory).strip()
    shutil.rmtree(data_directory)
    return contact


is_control = "--control" in sys.argv
with Network(2) as network:
    with ThreadPoolExecutor(8) as pool:
        directories = [network.directory / f"member-{index}" for index in range(MEMBER_COUNT)]
        contacts = list(pool.map(create_contact, directories))
    owner, writer = map(network.create_person, ["Owner", "Writer"])
    feed = owner.create_feed("Garden")
    if is_control:
        owner.add_members(feed, [writer])
    wait_until_saved(owner, writer)
    for device in (owner, writer):
        device.set_online(False)
    for start in range(0, MEMBER_COUNT, 100):
        owner.call("POST", f"/feeds/{feed}/grants", {"identities": contacts[start : start + 100], "role": "writer"})
    if not is_control:
        owner.grant_role(feed, [writer])
        writer.follow_feed(feed)
    writer.sync_with(owner)
    post_id = writer.publish_post(feed, "hello")
    owner.kill()
    writer.set_online(True)
    deadline = time.monotonic() + 15
    while not get_post(writer, post_id)["is_saved"] and time.monotonic() < deadline:
        time.sleep(0.2)
    problem = writer.get_status()["delivery_problem"]
    require(get_post(writer, post_id)["is_saved"], f"the writer's post is not saved after 15 s: {problem}")
