"""Revoking a stolen `manage` device says nothing of the 24 words, and the recovery then refuses the data directory.

Steps: a person revokes a `standard` device and a `manage` device, and follows the command's advice.
Expected: only the second revocation names `init --recover`, which works in place and keeps the posts.
With the bug: the command reports plain success, although the thief can revoke this device in return.
"""

from command_line import run_cli, run_json, run_tangle
from devices import create_device
from harness import Network, require

with Network(3) as network:
    phone, created = create_device(network, "--name", "Ana")
    phone.publish_post(phone.create_feed("Garden"), "before the theft", wait_saved=True)
    for level in ("standard", "manage"):
        result = run_tangle(phone, "device", "revoke", network.link_device(phone, level).key)
        has_advice = f"tangle init --recover --network {network.ticket}" in result.stderr
        require(result.returncode == 0 and has_advice == (level == "manage"), f"for a {level} key: {result.stderr}")
    phone.kill()
    run_json(phone.data_directory, "init", "--recover", "--network", network.ticket, stdin=created["recovery_phrase"])
    require("before the theft" in run_cli(phone.data_directory, "log", "Garden").stdout, "the post is gone")
    result = run_cli(phone.data_directory, "init", "--recover", stdin=created["recovery_phrase"])
    require(result.returncode == 1, "a device that no other key can revoke was replaced")
