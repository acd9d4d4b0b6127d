"""After an app posts in an unfollowed conversation, the other person's messages reach none of the person's devices.

Steps: Ana gives her conversation with Bo to an app with its own data directory, and later unfollows it on her device.
The app posts there. Bo then writes to Ana. --control leaves out the app's post.
Expected: Ana gets Bo's saved message, or a request for it.
Actual: she gets neither, also for later messages, and Bo's device does not show the conversation as ended.
"""

import json
import subprocess
import sys
import time

from command_line import create_command, run_json
from devices import get_post, wait_until_saved
from harness import Device, Network, wait_for_convergence, wait_until

IS_CONTROL = "--control" in sys.argv


def connect_app(network: Network, approver: Device, feed: str) -> Device:
    directory = network.directory / "app"
    command = create_command(directory, "--json", "app", "request", "Chat", "--network", network.ticket)
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as process:
        try:
            ticket = json.loads(process.stdout.readline())["ticket"]
            approver.call("POST", "/app-approvals", {"ticket": ticket, "feeds": [feed]})
            network.devices.append(Device(directory, json.loads(process.stdout.readline())))
            process.wait(30)
        finally:
            process.kill()
    network.devices[-1].start()
    return network.devices[-1]


with Network(3) as network:
    ana, bo = network.create_person("Ana"), network.create_person("Bo")
    shared_feed = bo.create_feed("Garden")
    bo.add_members(shared_feed, [ana])
    conversation = run_json(bo.data_directory, "message", ana.identity, "hello")["id"]
    wait_until(lambda: bool(ana.call("GET", "/requests")["requests"]), "setup: the request arrives")
    run_json(ana.data_directory, "message", bo.identity, "a reply")
    wait_for_convergence(conversation, [ana, bo])
    wait_until_saved(ana, bo)

    app = connect_app(network, ana, conversation)
    wait_for_convergence(conversation, [app, bo])
    run_json(ana.data_directory, "feed", "unfollow", conversation)
    wait_until(lambda: bo.get_feed(conversation).get("has_ended"), "setup: Bo has the closure")
    if not IS_CONTROL:
        time.sleep(2)
        post_id = app.publish_post(conversation, "an automatic reply", wait_saved=True)
        wait_until(lambda: bool(get_post(bo, post_id)), "setup: Bo has the app's post")
    run_json(bo.data_directory, "message", ana.identity, "an important message")
    wait_until_saved(bo)
    wait_until(
        lambda: bool(ana.call("GET", "/requests")["requests"]) or ana.get_feed(conversation)["post_count"] > 2,
        "Ana has Bo's saved message or a request for it",
    )
