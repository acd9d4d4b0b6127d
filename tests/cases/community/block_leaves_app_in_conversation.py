"""A block no longer ends the conversation in the blocker's app, which shows the blocked person's messages and answers.

Steps: Ana gives her conversation with Bo to an app with its own data directory. She blocks Bo with her `manage` device.
Bo posts, and then the app posts. With --control Ana leaves the conversation instead of blocking.
Expected, and so with 5e1c89f8: the app gets no new message, and its post does not reach Bo.
Actual: the app shows Bo's message, Bo reads its answer, and his device no longer shows the conversation as ended.
"""

import json
import subprocess
import sys
import time

from command_line import create_command, run_json, run_tangle
from devices import wait_until_saved
from harness import Device, Network, require, wait_for_convergence, wait_until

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
    run_json(ana.data_directory, *(("feed", "leave", conversation) if IS_CONTROL else ("block", bo.identity)))
    wait_until_saved(ana)
    time.sleep(3)
    run_tangle(bo, "post", conversation, "from the blocked person")
    time.sleep(2)
    run_tangle(app, "post", conversation, "from the app")
    time.sleep(2)
    is_shown = "from the blocked person" in run_tangle(app, "log", conversation).stdout
    is_answered = "from the app" in run_tangle(bo, "log", conversation).stdout
    require(
        not is_shown and not is_answered,
        f"the block has not ended the conversation in the app: is_shown is {is_shown}, is_answered is {is_answered}, "
        f"Bo's has_ended is {bo.get_feed(conversation).get('has_ended')}",
    )
