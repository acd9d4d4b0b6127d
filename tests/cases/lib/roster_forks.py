"""Changes the roster from several copies of a network directory."""

import json
import subprocess

from harness import Node, allocate_port, find_binary, require, wait_until


def run_network_command(directory, *arguments):
    command = [find_binary("tangle"), "network", *arguments, "--network-dir", directory, "--json"]
    return subprocess.run(command, capture_output=True, text=True, timeout=40)


def require_success(directory, *arguments):
    result = run_network_command(directory, *arguments)
    require(result.returncode == 0, f"setup: {arguments} failed: {result.stderr}")
    return json.loads(result.stdout)


def run_only(network, running_relays):
    for relay in network.relays:
        if relay not in running_relays:
            relay.kill()
    for relay in running_relays:
        if not relay.process:
            relay.start()


def add_relay(network, directory, *options):
    port = allocate_port()
    config_path = require_success(directory, "add-relay", f"127.0.0.1:{port}", *options)["config"]
    network.relays.append(Node(network.directory / f"added-{port}", ["relay", "--config", config_path]))
    return network.relays[-1]


def wait_for_fork(directory):
    """Unlike `network status`, `network keys` merges no fork."""
    wait_until(lambda: "two rosters" in run_network_command(directory, "keys").stderr, "setup: a fork", 30)
