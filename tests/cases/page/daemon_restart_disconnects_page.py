# Requires: node
"""An open web page must be able to reconnect after the daemon restarts.

Steps: start `tangle daemon` without --api, redeem a web login and get the renewal key, as the page does. Stop the
daemon with SIGTERM, and start it again. Do the same with a fixed --api port. --control omits the restarts.
Expected: the same origin, and 200 for the token that the page decrypts with its renewal key. The old token is void.
tests/clients/drafts.test.js checks the page itself.
With the bug: without --api, the daemon has another port. With a fixed port, the page can get no valid token.
"""

import http.client
import json
import os
import subprocess
import sys
import urllib.parse

from harness import Device, Network, allocate_address, require

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")
os.environ.pop("TANGLE_API", None)

# Python's standard library has no AES-GCM.
RENEWAL_SCRIPT = """
const [url, keyJson] = process.argv.slice(1);
const key = await crypto.subtle.importKey("raw", new Uint8Array(JSON.parse(keyJson)), "AES-GCM", false, ["decrypt"]);
const challenge = crypto.randomUUID();
const bytes = await (await fetch(`${url}/encrypted-token/${challenge}`)).arrayBuffer();
const algorithm = { name: "AES-GCM", iv: bytes.slice(0, 12), additionalData: Buffer.from(challenge) };
process.stdout.write(Buffer.from(await crypto.subtle.decrypt(algorithm, key, bytes.slice(12))));
"""


def renew_token(url: str, key: list[int]) -> str:
    command = ["node", "--input-type=module", "--eval", RENEWAL_SCRIPT, url, json.dumps(key)]
    return subprocess.check_output(command, text=True, timeout=60)


def redeem_web_login(device: Device) -> str:
    code = device.call("POST", "/web-logins")["path"].partition("#login=")[2]
    return device.call("POST", "/web-logins/redemptions", {"code": code})["token"]


def request_status_code(url: str, token: str) -> int:
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(url).netloc, timeout=10)
    try:
        connection.request("GET", "/v1/status", headers={"Authorization": f"Bearer {token}"})
        return connection.getresponse().status
    finally:
        connection.close()


def restart_daemon(device: Device) -> None:
    device.process.terminate()
    device.process.wait()
    device.start()


with Network(3) as network:
    fixed_address = allocate_address()
    failures = []
    for label, api_arguments in {"default --api": [], "fixed --api": ["--api", fixed_address]}.items():
        device = network.create_person("Owner")
        device.arguments = ["daemon", "--no-discovery", *api_arguments]
        restart_daemon(device)
        page_url, page_token = device.api["url"], redeem_web_login(device)
        renewal_key = device.call("GET", "/web-logins/renewal-key")
        require(request_status_code(page_url, page_token) == 200, f"{label}: the page's first token is refused")
        if "--control" not in sys.argv:
            restart_daemon(device)
            if (status_code := request_status_code(device.api["url"], page_token)) != 401:
                failures.append(f"{label}: the old token got HTTP {status_code}, expected 401")
        if device.api["url"] != page_url:
            failures.append(f"{label}: the URL changed from {page_url} to {device.api['url']}")
        elif device.call("GET", "/web-logins/renewal-key") != renewal_key:
            failures.append(f"{label}: the renewal key changed")
        elif (status_code := request_status_code(page_url, renew_token(page_url, renewal_key["key"]))) != 200:
            failures.append(f"{label}: the renewed token got HTTP {status_code}, expected 200")
    require(not failures, "; ".join(failures))
