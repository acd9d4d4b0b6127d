"""A repeated recovery with the ticket of another network reports success, and leaves the stolen key live.

Steps: Wu's laptop is on network A, and is stolen. She runs `init --recover` without a network on her phone. She
repeats it with `--network`, but by mistake with the ticket of network B, which has never had her identity, and runs
`sync`. She then repeats it with the ticket of network A.
Expected: the attempt with network B fails or warns that the recovery is incomplete, and the one with network A
revokes the laptop.
With the bug: the first prints "The recovery revoked these devices", and no warning remains. The second is refused
with "already has an identity", and the laptop goes on posting.
--control leaves out the attempt with network B.
"""

import json
import os
import subprocess
import sys

from harness import Network, find_binary, require, run_command

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")


def run_cli(data_directory, *arguments, stdin=""):
    command = [find_binary("tangle"), "--data-dir", str(data_directory), *arguments]
    return subprocess.run(command, input=stdin, capture_output=True, text=True, timeout=60)


with Network(3) as network, Network(3) as other_network:
    laptop, phone, failures = network.directory / "laptop", network.directory / "phone", []
    created = run_command("tangle", "init", "--name", "Wu", "--network", network.ticket, "--data-dir", laptop, "--json")
    phrase = json.loads(created)["recovery_phrase"]
    run_command("tangle", "post", "Wu", "before the theft", "--wait", "--data-dir", laptop)
    run_command("tangle", "init", "--recover", "--data-dir", phone, stdin=phrase)
    if "--control" not in sys.argv:
        attempt = run_cli(phone, "init", "--recover", "--network", other_network.ticket, stdin=phrase)
        run_cli(phone, "sync")
        warnings = json.loads(run_cli(phone, "status", "--json").stdout)["access_warnings"]
        if attempt.returncode == 0 and not attempt.stderr and not warnings:
            failures.append("the recovery on a network without the identity gave no error or warning")
    repetition = run_cli(phone, "init", "--recover", "--network", network.ticket, stdin=phrase)
    if run_cli(laptop, "post", "Wu", "from the thief", "--wait").returncode == 0:
        failures.append(f"the stolen key still posts after a recovery that exited {repetition.returncode}")
    require(not failures, "; ".join(failures))
