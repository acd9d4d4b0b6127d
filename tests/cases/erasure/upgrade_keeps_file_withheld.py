# Requires: TANGLE_PREVIOUS_BINARY
"""The previous release served the text of a revoked key's restore and withheld its file, which the upgrade must keep so.

Steps, with the previous release: the phone deletes a post with a file. The laptop retains the text and never had the file.
It is revoked, and restores the post. The relays and the phone are then upgraded.
Expected: a new reader does not get the file. After the phone's own restore it does.
"""

import json
import os
import subprocess
import time

import harness
from harness import Network, require, run_command, wait_for_convergence, wait_until
from restores import use_previous_release

os.environ.update(TANGLE_NO_DISCOVERY="true", TANGLE_LISTEN="127.0.0.1:0")


def has_file(device, timeout):
    command = [harness.find_binary("tangle"), "download", post_id, "1", "--output", "-"]
    try:
        result = subprocess.run([*command, "--data-dir", device.data_directory], capture_output=True, timeout=timeout)
    except subprocess.TimeoutExpired:
        return False
    return result.stdout == content


network = Network(3)
with use_previous_release():
    network.__enter__()
try:
    with use_previous_release():
        phone = network.create_person("Author")
        feed, laptop = phone.create_feed("Garden", is_public=True), network.link_device(phone)
        member = network.create_person("Member")
        member.follow_feed(feed)
        content, path = os.urandom(100_000), network.directory / "file.bin"
        path.write_bytes(content)
        arguments = ["--attach", path, "--wait", "--data-dir", phone.data_directory, "--json"]
        post_id = json.loads(run_command("tangle", "post", feed, "text", *arguments))["id"]
    route = f"/posts/{post_id}"
    wait_for_convergence(feed, network.devices)
    phone.call("DELETE", route)
    wait_for_convergence(feed, network.devices)
    laptop.set_online(False)
    phone.call("DELETE", f"/devices/{laptop.key}")
    laptop.call("POST", f"{route}/restorations")
    laptop.set_online(True)
    wait_until(lambda: member.call("GET", route)["text"] == "text", "setup: the thief's text is served")
    time.sleep(1)
    laptop.kill()
    for node in [*network.relays, phone]:
        node.process.terminate()
        node.process.wait()
        node.start()

    reader = network.create_person("Reader")
    reader.follow_feed(feed)
    wait_for_convergence(feed, [phone, reader])
    time.sleep(2)
    require(not has_file(reader, 3) and not has_file(member, 3), "the upgrade has published the file")
    phone.call("POST", f"{route}/restorations")
    wait_until(lambda: reader.call("GET", route)["text"] == "text", "the reader has the text")
    require(has_file(reader, 30), "the author's restore has not published the file")
finally:
    network.__exit__()
