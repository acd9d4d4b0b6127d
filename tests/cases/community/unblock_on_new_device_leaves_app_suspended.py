"""An unblock on a newly paired device does not give a converted conversation back to the person's app.

Steps: Ana gives her conversation with Bo to an app with its own data directory. Bo converts it to post format 2. Ana
blocks him, pairs a laptop, and unblocks him there. --control leaves out the conversion.
Expected: the app gets Bo's next message, like her devices.
Actual: the app no longer follows the conversation, and refuses `feed follow`.
"""

import json
import subprocess
import sys
import time

from command_line import create_command, run_json, run_tangle
from conversions import convert_feed
from devices import wait_until_saved
from harness import Device, Network, require, wait_for_convergence, wait_until
from lan import poll_until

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
    if not IS_CONTROL:
        convert_feed(bo, conversation, [ana, app])
    run_json(ana.data_directory, "block", bo.identity)
    wait_until_saved(ana)
    time.sleep(2)
    laptop = network.link_device(ana)
    wait_until(lambda: bool(laptop.call("GET", "/blocks")["people"]), "setup: the laptop has the block", 20)
    wait_until_saved(laptop)
    run_json(laptop.data_directory, "block", "--undo", bo.identity)
    wait_until_saved(laptop)

    bo.publish_post(conversation, "after the unblock", wait_saved=True)
    wait_until(lambda: "after the unblock" in run_tangle(ana, "log", conversation).stdout, "setup: Ana reads it", 20)
    require(not ana.call("GET", "/blocks")["people"], "setup: nobody is blocked")
    delay = poll_until(lambda: "after the unblock" in run_tangle(app, "log", conversation).stdout, 10, 0.5)
    require(delay is not None, "the app stays suspended after the unblock")
