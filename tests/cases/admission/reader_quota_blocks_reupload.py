"""In a feed of 2,000 writers, a late member cannot upload a saved post again after a disk loss.

Steps: the owner grants 2,000 people a role, and then the author, for whom the operator has vouched. The author saves a
post. The owner stops. Both relays restart with empty disks.
Expected: the author's device, which has the third copy, uploads the feed, and a reader gets the post.
Actual: until the upload reaches the author's grant, the relays take the author for a non-member. They charge the
earlier members' identity posts to the readers' 512 KiB a day, and refuse the upload with a retry time of over an hour.
The author's status has no problem or refusal, and the post has is_saved. The reader is current without it.
With --control the author's grant precedes the others.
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
    owner, reader, author = map(network.create_person, ["Owner", "Reader", "Author"])
    feed = owner.create_feed("Garden")
    owner.grant_role(feed, [reader], "reader")
    if is_control:
        owner.add_members(feed, [author])
    for start in range(0, MEMBER_COUNT, 100):
        owner.call("POST", f"/feeds/{feed}/grants", {"identities": contacts[start : start + 100], "role": "writer"})
    if not is_control:
        owner.add_members(feed, [author])
    wait_until_saved(owner, author)
    post_id = author.publish_post(feed, "saved", wait_saved=True)
    wait_until_saved(owner, author)
    for device in (owner, reader):
        device.kill()
    for relay in network.relays:
        relay.wipe()
    for relay in network.relays:
        relay.start()
    reader.start()
    reader.follow_feed(feed)
    deadline = time.monotonic() + 15
    while get_post(reader, post_id).get("text") != "saved" and time.monotonic() < deadline:
        time.sleep(0.2)
    status = author.get_status()
    require(
        get_post(reader, post_id).get("text") == "saved",
        f"the saved post did not return to the relays in 15 s; the author has "
        f"is_saved={get_post(author, post_id)['is_saved']}, unsaved_count={status['unsaved_count']}, "
        f"delivery_problem={status['delivery_problem']}, relay_refusal={status['relay_refusal']}",
    )
