"""In a large members-only feed, a few reactions use up a reader's daily quota.

Steps: a feed has 500 writers and a reader. Twelve times, the owner removes a writer and the reader sets one reaction.
Expected: each reaction is saved, and reaches the owner within 10 s.
Actual: the first encrypted post after a revocation announces an epoch with an envelope for each member, and the relays
charge that to the readers' 512 KiB a day. They refuse about the ninth reaction, or with 2,000 members the third, with
a retry time of hours. All later posts of that device in the feed wait behind it.
With --control the member who reacts is a writer.
"""

import json
import sys
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

from devices import get_post, is_post_stored, wait_until_saved
from harness import Network, run_command, wait_until

MEMBER_COUNT, REMOVAL_COUNT = 500, 12


def create_member(data_directory):
    created = run_command("tangle", "init", "--name", data_directory.name, "--data-dir", data_directory, "--json")
    return json.loads(created)["identity"], run_command("tangle", "contact", "--data-dir", data_directory).strip()


with Network(3) as network:
    with ThreadPoolExecutor(8) as pool:
        members = list(pool.map(create_member, [network.directory / f"m{index}" for index in range(MEMBER_COUNT)]))
    owner, reader = map(network.create_person, ["Owner", "Reader"])
    feed = owner.create_feed("Garden")
    owner.call("POST", f"/feeds/{feed}/grants", {"identities": [contact for _, contact in members], "role": "writer"})
    owner.add_members(feed, [reader], "writer" if "--control" in sys.argv else "reader")
    post_id = owner.publish_post(feed, "hello", wait_saved=True)
    wait_until_saved(owner, reader)
    for index, (identity, _) in enumerate(members[:REMOVAL_COUNT]):
        removal = owner.call("POST", f"/feeds/{feed}/revocations", {"identities": [identity]})["id"]
        wait_until(lambda removal=removal: is_post_stored(reader, removal), "setup: the reader has the removal")
        reader.call("PUT", f"/posts/{post_id}/reactions/{urllib.parse.quote(chr(0x1F600 + index))}")
        try:
            wait_until(lambda count=index + 1: len(get_post(owner, post_id)["reactions"]) == count, "reaction")
        except SystemExit:
            problem = reader.get_status()["delivery_problem"]
            sys.exit(f"reaction {index + 1} of the reader is not saved after 10 s: {problem and problem['detail']}")
