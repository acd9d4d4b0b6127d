"""After a recovery in place, `tangle message` posts in a conversation for which the recipient never gets a request.

Steps: an offline laptop starts a conversation with Bo. The person believes it lost, and revokes it on the phone. The
laptop connects, uploads its posts, and is recovered in its own data directory. It then writes to Bo again.
--control lets the laptop connect before its revocation.
Expected: the live key's message gives Bo a request.
Actual: the command succeeds and both messages are saved, but Bo has no request, now or after later messages. He
ignores the first request as concurrent with a revocation, and the laptop remembers that it has sent one.
"""

import sys
import time

from command_line import run_json
from devices import create_device, wait_until_saved
from harness import Network, require, wait_until

with Network(3) as network:
    phone, created = create_device(network, "--name", "Ana")
    bo = network.create_person("Bo")
    feed = bo.create_feed("Garden")
    bo.add_members(feed, [phone])
    laptop = network.link_device(phone)
    wait_until_saved(phone, laptop, bo)
    laptop.set_online(False)
    run_json(laptop.data_directory, "message", bo.identity, "first message")
    if "--control" in sys.argv:
        laptop.set_online(True)
        wait_until(lambda: bool(bo.call("GET", "/requests")["requests"]), "Bo has the request")
        wait_until_saved(laptop)
        time.sleep(1)
    phone.call("DELETE", f"/devices/{laptop.key}")
    laptop.set_online(True)
    wait_until(lambda: laptop.get_status()["is_revoked"], "the laptop knows of its revocation")
    laptop.kill()
    run_json(laptop.data_directory, "init", "--recover", stdin=created["recovery_phrase"])
    laptop.start()
    wait_until_saved(laptop)

    conversation = run_json(laptop.data_directory, "message", bo.identity, "second message")["id"]
    wait_until_saved(laptop)
    time.sleep(3)
    saved_count = sum(post["is_saved"] for post in laptop.call("GET", f"/feeds/{conversation}/posts")["posts"])
    requests = bo.call("GET", "/requests")["requests"]
    require(bool(requests), f"{saved_count} messages are saved, and their recipient has no request")
