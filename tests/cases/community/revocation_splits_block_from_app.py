# Variants: --block
"""If the device that unblocked someone is revoked offline, the unblock counts on all devices, but never in the person's app.

Steps: Ana gives her conversation with Bo to an app with its own data directory, and blocks him. While her laptop is
offline, she unblocks him on her phone, and loses that. The laptop revokes the phone, and connects. With --block the
phone's last change is the block instead. With --control the laptop connects before the revocation.
Expected: the app follows the conversation exactly if her laptop does.
Actual: the app ignores the phone's change. So it stays suspended, or with --block it reads the blocked person.
"""

import json
import subprocess
import sys
import time

from command_line import create_command, run_json, run_tangle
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
    is_block = "--block" in sys.argv
    phone = network.link_device(ana)
    wait_for_convergence(conversation, [ana, phone], 30)
    if not is_block:
        run_json(ana.data_directory, "block", bo.identity)
        wait_until(lambda: bool(phone.call("GET", "/blocks")["people"]), "setup: the phone has the block", 20)
    wait_until_saved(ana, phone)
    time.sleep(2)
    ana.set_online(IS_CONTROL)
    run_json(phone.data_directory, "block", *([] if is_block else ["--undo"]), bo.identity)
    wait_until_saved(phone)
    phone.kill()
    ana.call("DELETE", f"/devices/{phone.key}")
    ana.set_online(True)
    wait_until_saved(ana)
    time.sleep(3)

    bo.publish_post(conversation, "the last message", wait_saved=True)
    delay = poll_until(lambda: "the last message" in run_tangle(app, "log", conversation).stdout, 10, 0.5)
    is_shown = "the last message" in run_tangle(ana, "log", conversation).stdout
    require(bool(ana.call("GET", "/blocks")["people"]) == is_block != is_shown, "setup: the laptop has the change")
    require(is_block or delay is not None, "the app stays suspended after the unblock")
    require(not is_block or delay is None, "the app reads the blocked person")
