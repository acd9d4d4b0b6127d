# Requires: TANGLE_PREVIOUS_BINARY
# Variants: --file
"""A revoked device's restore publishes a deleted text and file that this device does not have.

Steps: 3 relays. The author saves a post with a file. One member goes offline. The author's laptop deletes the post,
which erases its own copy. The laptop is stolen and goes offline, and the phone revokes it. The thief restores the
post, which is `missing` on the laptop, and connects. Then the offline member connects.
With --file, no member is offline and the phone deletes. The laptop retains the text, but has never fetched the
file.
Expected: "a stolen device's restore publishes nothing that the thief does not have", and no offline device brings
erased bytes back. The post stays `missing`; with --file, its file cannot be downloaded.
With the bug: every member shows the text again, and downloads the file.
--control: no member is offline, and the laptop has neither the text nor the file.
"""

import http.client
import json
import os
import sys
import time
import urllib.parse

from harness import Device, Network, wait_for_convergence, wait_until
from restores import use_previous_release

os.environ.update(TANGLE_NO_DISCOVERY="true", TANGLE_LISTEN="127.0.0.1:0")


def send_request(device: Device, method: str, path: str, body: bytes | None = None, headers: dict | None = None):
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(device.api["url"]).netloc, timeout=60)
    connection.request(
        method, f"/v1{path}", body, {"Authorization": f"Bearer {device.api['token']}", **(headers or {})}
    )
    return connection.getresponse().read()


is_control = "--control" in sys.argv
is_file_case = "--file" in sys.argv and not is_control

with Network(3) as network:
    owner, phone, member = (network.create_person(name) for name in ("Owner", "Author", "Member"))
    # This release signs no restore without the bytes.
    with use_previous_release():
        laptop = network.link_device(phone)
    feed = owner.create_feed("Garden")
    owner.add_members(feed, [phone, member])
    content = os.urandom(100_000)
    form = b'--B\r\nContent-Disposition: form-data; name="text"\r\n\r\ncard 6222\r\n'
    form += b'--B\r\nContent-Disposition: form-data; name="file"; filename="a.bin"\r\n\r\n' + content + b"\r\n--B--\r\n"
    headers = {"Content-Type": "multipart/form-data; boundary=B"}
    post_id = json.loads(send_request(phone, "POST", f"/feeds/{feed}/posts/upload?wait=saved", form, headers))["id"]
    wait_for_convergence(feed, network.devices)
    time.sleep(1)

    def get_post(device: Device) -> dict:
        return device.call("GET", f"/posts/{post_id}")

    member.set_online(is_control or is_file_case)
    (phone if is_file_case else laptop).call("DELETE", f"/posts/{post_id}")
    wait_until(lambda: all(get_post(d)["state"] == "deleted" for d in (owner, phone, laptop)), "the deletion is shown")
    time.sleep(1)
    laptop.set_online(False)
    phone.call("DELETE", f"/devices/{laptop.key}")
    laptop.call("POST", f"/posts/{post_id}/restorations")
    thief_has_text = bool(get_post(laptop)["text"])
    thief_has_file = send_request(laptop, "GET", f"/posts/{post_id}/attachments/0") == content
    laptop.set_online(True)
    wait_until(lambda: get_post(owner)["state"] != "deleted", "the restore reaches the owner")
    member.set_online(True)
    time.sleep(5)

    owner_has_text = bool(get_post(owner)["text"])
    try:
        owner_has_file = send_request(owner, "GET", f"/posts/{post_id}/attachments/0") == content
    except (OSError, http.client.HTTPException):
        owner_has_file = False
    print(
        f"thief: text {thief_has_text}, file {thief_has_file}; published: text {owner_has_text}, file {owner_has_file}"
    )
    sys.exit(owner_has_text > thief_has_text or owner_has_file > thief_has_file)
