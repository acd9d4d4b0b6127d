"""A gap stays open although a member with the key is online, because another gap of the same author has no holder.

Steps: after a removal, an author's phone and laptop each publish offline under a new epoch. The owner grants a
member whom only the phone learns of, and then a newcomer, and is turned off. Both posts reach the newcomer in
export files. The member, who holds the phone's epoch, is online throughout.
Expected: the phone's post is readable within seconds (docs/specification/encryption.md, Gaps).
With the bug: it is `awaiting_key` after 25 s, since the newcomer requests only the laptop's epoch. `--control`
leaves out the laptop's post.
"""

import sys
import time

from harness import Network, require, run_command, wait_for_convergence, wait_until

with Network(3) as network:
    names = ("owner", "author", "removed", "member", "newcomer")
    owner, phone, removed, member, newcomer = (network.create_person(name) for name in names)
    laptop = network.link_device(phone)
    feed = owner.create_feed("garden")
    owner.add_members(feed, [phone, removed])
    owner.call("POST", f"/feeds/{feed}/revocations", {"identities": [removed.identity]})
    wait_for_convergence(feed, [owner, phone, laptop])
    laptop.set_online(False)
    owner.add_members(feed, [member])
    wait_for_convergence(feed, [owner, phone])
    phone.set_online(False)
    authors = [phone] if "--control" in sys.argv else [phone, laptop]
    posts = [author.publish_post(feed, "written offline") for author in authors]
    archives = [network.directory / f"{index}.export" for index in range(len(authors))]
    for author, archive in zip(authors, archives):
        run_command("tangle", "export", "--data-dir", author.data_directory, "--feed", feed, archive)
    owner.add_members(feed, [newcomer])
    wait_for_convergence(feed, [owner, member, newcomer])
    owner.kill()
    for archive in archives:
        run_command("tangle", "import", "--data-dir", newcomer.data_directory, archive)
    wait_for_convergence(feed, [member, newcomer])
    require(member.call("GET", f"/posts/{posts[0]}")["state"] == "original", "setup: the member lacks the key")
    wait_until(
        lambda: time.sleep(0.2) or newcomer.call("GET", f"/posts/{posts[0]}")["state"] == "original",
        "the newcomer gets the key that an online member holds",
        25,
    )
