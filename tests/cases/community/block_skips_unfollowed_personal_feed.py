"""A block leaves a follower's role in the personal feed if that is unfollowed, and they read a later post.

Steps: Bo follows Ana's personal feed. Ana unfollows that feed, and blocks Bo, which succeeds without a warning. Five
seconds later she follows it again, and posts at once. --control does not unfollow the feed.
Expected (docs/guide/messages.md): the block takes Bo's role, so he cannot read the post.
Actual: he keeps the role while the feed is unfollowed, and for 2 s after the follow. He decrypts the post.
"""

import sys
import time

from command_line import run_json
from devices import create_device, wait_until_saved
from harness import Network, require, wait_for_convergence, wait_until

with Network(3) as network:
    ana, created = create_device(network, "--name", "Ana")
    personal_feed, bo = created["personal_feed"], network.create_person("Bo")
    shared_feed = ana.create_feed("Garden")
    ana.add_members(shared_feed, [bo])
    ana.publish_post(personal_feed, "before the block", wait_saved=True)
    wait_for_convergence(shared_feed, [ana, bo])
    run_json(bo.data_directory, "follow", ana.identity)
    wait_until(lambda: bool(ana.call("GET", "/requests")["requests"]), "Ana has the request")
    ana.call("POST", f"/requests/{ana.call('GET', '/requests')['requests'][0]['id']}/acceptance")
    wait_for_convergence(personal_feed, [ana, bo])

    if "--control" not in sys.argv:
        run_json(ana.data_directory, "feed", "unfollow", personal_feed)
    run_json(ana.data_directory, "block", bo.identity)
    wait_until_saved(ana)
    time.sleep(5)
    role = bo.get_feed(personal_feed)["role"]
    run_json(ana.data_directory, "feed", "follow", personal_feed)
    run_json(ana.data_directory, "post", personal_feed, "after the block", "--wait")
    time.sleep(3)
    texts = [post["text"] for post in bo.read_timeline(personal_feed)]
    require(
        role is None and texts == ["before the block"], f"the blocked person has the role {role}, and reads {texts}"
    )
