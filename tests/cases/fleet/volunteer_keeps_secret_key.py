"""A volunteer makes a relay's key, and the operator adds only its public half.

Steps: 3 relays. A volunteer runs `relay init`, adds a setting and starts the relay. The operator runs the printed command.
The relay later starts with an empty disk while the others are down, and is then removed.
Expected: the relay waits for the operator and then takes its share. Its secret key is in no file of the operator, and
its key cannot be added again.
"""

import json
import shlex
import subprocess
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor

from harness import Network, Node, allocate_address, find_binary, require, run_command
from roster_forks import require_success, run_network_command

with Network(3) as network:
    directory, config = network.directory / "config", network.directory / "志愿者" / "relay.toml"
    author = network.create_person("Author")
    for index in range(12):
        author.publish_post(author.create_feed(f"feed {index}"), "text", wait_saved=True)
    address = allocate_address()
    arguments = ["relay", "init", "--config", config, "--network", network.ticket, f"{address}=Li's flat@4000"]
    operator_arguments = shlex.split(run_command("tangle", *arguments).splitlines()[-1])[2:]
    repetition = subprocess.run([find_binary("tangle"), *arguments], capture_output=True, text=True)
    require(repetition.returncode == 1 and "already exists" in repetition.stderr, "relay init overwrites a key")
    config.write_text(config.read_text() + "\n[limits]\nmax_connections = 77\n")
    relay = Node(network.directory / "volunteer", ["relay", "--config", str(config)])
    network.relays.append(relay)
    with ThreadPoolExecutor() as executor:
        start = executor.submit(relay.start)
        time.sleep(1)
        require(not start.done(), "the relay has started before its enrolment")
        require_success(directory, *operator_arguments)
        start.result()

    report = require_success(directory, "status", "--wait", "30s")["relays"][3]
    require((report["address"], report["zone"], report["weight"]) == (address, "Li's flat", 4000), json.dumps(report))
    require(report["status"]["tangle_count"] > 0, "the relay has no feeds")
    settings = tomllib.loads(config.read_text())
    require(settings["limits"] == {"max_connections": 77}, "the enrolment has dropped a setting")
    require(config.stat().st_mode & 0o077 == 0, "others can read the secret key")
    require(all(settings["secret_key"] not in path.read_text() for path in directory.iterdir()), "the key has leaked")
    duplicate = run_network_command(directory, "add-relay", allocate_address(), "--key", report["key"])
    require("already" in duplicate.stderr, "two relays have one key")

    for other in network.relays:
        other.kill()
    relay.wipe()
    for other in reversed(network.relays):
        other.start()
    require_success(directory, "status", "--wait", "30s")
    require_success(directory, "remove-relay", address)
    require("was removed" in run_network_command(directory, *operator_arguments).stderr, "a removed key returns")
