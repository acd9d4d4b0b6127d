"""A backup key replaces a lost or stolen operator key, and a read-only key runs only `network status`.

Steps: 3 relays. The operator makes a backup key and a read-only key. A thief copies the operator's directory, and the backup key
makes a new operator key. A relay then loses its disk. Last, all relays stop, and each directory adds a provisional relay.
Expected: only the new key changes the roster, old tickets still work, and a device takes only its provisional relay.
"""

import shutil
import subprocess

from harness import Network, Node, allocate_address, find_binary, require, wait_until
from roster_forks import add_relay, require_success, run_network_command


def require_refusal(directory, expected, *arguments):
    result = run_network_command(directory, *arguments)
    require(result.returncode == 1 and expected in result.stderr, f"{directory.name} {arguments}: {result.stderr}")


def connect_to_provisional_relay(directory):
    """Starts one, and returns whether the device has connected."""
    result = require_success(directory, "add-relay", allocate_address())
    network.relays.append(Node(directory / "provisional", ["relay", "--config", result["config"]]))
    network.relays[-1].start()
    command = [find_binary("tangle"), "connect", result["network"], "--data-dir", device.data_directory]
    return subprocess.run(command, capture_output=True, timeout=60).returncode == 0


with Network(3) as network:
    first, stolen, backup, monitor, second, unused = (
        network.directory / name for name in ("config", "stolen", "backup", "monitor", "second", "unused")
    )
    device = network.create_person("Wu")
    feed = device.create_feed("Garden", True)
    address = require_success(first, "status", "--wait", "30s")["relays"][0]["address"]
    shutil.copytree(first, stolen)
    require_success(first, "create-key", "backup", "--output-dir", backup)
    status_key = require_success(first, "create-key", "status", "--output-dir", monitor)["key"]
    require_refusal(first, "already exists", "create-key", "status", "--output-dir", backup)
    for role in ("operator", "backup"):
        require_refusal(first, "only the backup key", "create-key", role, "--output-dir", unused)
    require(not unused.exists(), "a refused key has left its directory")

    reports = require_success(monitor, "status", "--wait", "30s")["relays"]
    require(
        all(report["release"] and report["free_bytes"] > 0 for report in reports), f"no release or space: {reports}"
    )
    for arguments in (("set-weight", address, "5"), ("add-relay", allocate_address()), ("remove-relay", address)):
        require_refusal(monitor, "read-only", *arguments)
    for command in ("bootstrap", "recover", "reissue-roster"):
        require_refusal(monitor, "read-only", command)

    require_success(backup, "create-key", "operator", "--output-dir", second)
    require_refusal(first, "replaced or removed", "set-weight", address, "5")
    add_relay(network, second).start()
    network.relays[0].wipe()
    network.relays[0].start()
    require(require_success(monitor, "status", "--wait", "30s")["reachable_count"] == 4, "a relay does not answer")
    require_success(second, "remove-key", status_key)
    require_refusal(monitor, "replaced or removed", "status")
    roles = [entry["role"] for entry in require_success(backup, "keys")["keys"]]
    require(roles == ["operator", "backup"], f"the keys have the roles {roles}")
    device.publish_post(feed, "under the second key", wait_saved=True)
    newcomer = network.create_person("Li")
    newcomer.follow_feed(feed)
    wait_until(lambda: newcomer.get_feed(feed)["post_count"] == 1, "the first ticket still works")

    for node in [newcomer, *network.relays]:
        node.kill()
    require(not connect_to_provisional_relay(stolen), "the device trusts the replaced key")
    connect_to_provisional_relay(second)
    wait_until(lambda: device.get_status()["is_relay_provisional"], "the device takes the provisional relay", 30)
