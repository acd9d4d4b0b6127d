"""After a block, the device keeps downloading the blocked person's messages, and its event stream delivers their texts.

Steps: Ana sends a file to Bo from her laptop. Her phone, which has not downloaded that file, blocks Bo. Bo then posts.
The phone's retention period is 7 s instead of 7 days, so its daily deletion check runs every second.
With --control the laptop sends a text instead of a file.
Expected, and so with 5e1c89f8: the phone announces no later post of the blocked person.
Actual: each check syncs the unfollowed conversation, and `/v1/events` has a `post` event with each of Bo's new texts.
"""

import os
import sys
import time

from command_line import publish_files, run_json, run_tangle
from devices import wait_until_saved
from event_streams import start_event_reader
from harness import Network, require, wait_for_convergence, wait_until

IS_CONTROL = "--control" in sys.argv

with Network(3) as network:
    ana, bo = network.create_person("Ana"), network.create_person("Bo")
    shared_feed = bo.create_feed("Garden")
    bo.add_members(shared_feed, [ana])
    conversation = run_json(bo.data_directory, "message", ana.identity, "hello")["id"]
    wait_until(lambda: bool(ana.call("GET", "/requests")["requests"]), "setup: the request arrives")
    run_json(ana.data_directory, "message", bo.identity, "a reply")
    wait_for_convergence(conversation, [ana, bo])
    wait_until_saved(ana, bo)

    laptop = network.link_device(ana)
    wait_for_convergence(conversation, [laptop, bo])
    if IS_CONTROL:
        laptop.publish_post(conversation, "no file")
    else:
        path = network.directory / "photo.bin"
        path.write_bytes(os.urandom(900_000))
        publish_files(laptop, conversation, [path])
    wait_until_saved(laptop)
    wait_for_convergence(conversation, [ana, laptop, bo])
    laptop.kill()
    ana.call("PATCH", "/storage", {"retention_s": 7})
    run_json(ana.data_directory, "block", bo.identity)
    wait_until_saved(ana)
    time.sleep(4)
    events = start_event_reader(ana, "now")
    run_tangle(bo, "post", conversation, "from the blocked person")
    time.sleep(6)
    names = [name for name, post, _ in events if post.get("text") == "from the blocked person"]
    require(not names, f"the stream has the blocked person's text, in the events {names}")
