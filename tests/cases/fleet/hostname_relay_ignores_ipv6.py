# Requires: root
"""Relays with the default listen_address must be reachable through an AAAA-only host name. Runs in private namespaces."""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

from harness import Network, Node, run_command, wait_until

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")
PORTS = [7400, 7401, 7402]

if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--map-root-user", "--net", "--mount", sys.executable, __file__, "--in-namespace"])
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def mount_system_file(directory: Path, name: str, content: str) -> Path:
    """Replaces /etc/NAME in this mount namespace, and returns the path of the replacement."""
    (directory / name).write_text(content)
    subprocess.run(["mount", "--bind", directory / name, f"/etc/{name}"], check=True)
    return directory / name


class HostnameNetwork(Network):
    """A network whose roster has the addresses relay.test:PORT, where relay.test resolves to relay_ip."""

    def __init__(self, relay_ip: str) -> None:
        super().__init__(len(PORTS))
        self.relay_ip = relay_ip

    def __enter__(self) -> "HostnameNetwork":
        self.directory = Path(tempfile.mkdtemp(prefix="tangle-report-"))
        self.hosts_path = mount_system_file(self.directory, "hosts", f"{self.relay_ip} relay.test\n")
        config_directory = self.directory / "config"
        arguments = ["--output-dir", config_directory, "--data-dir", self.directory / "operator", "--json"]
        addresses = [f"relay.test:{port}" for port in PORTS]
        self.ticket = json.loads(run_command("tangle", "network", "init", *arguments, *addresses))["network"]
        self.relays = [
            Node(
                self.directory / f"relay-{index}", ["relay", "--config", str(config_directory / f"relay-{index}.toml")]
            )
            for index in range(len(PORTS))
        ]
        for relay in self.relays:
            relay.start()
        return self


subprocess.run(["ip", "address", "add", "fd00:7::1/128", "dev", "lo"], check=True)

with HostnameNetwork("fd00:7::1") as network:
    device = network.create_person("Owner")
    wait_until(
        lambda: device.get_status()["is_connected"], "the device connects to a relay with only an AAAA record", 15
    )

Path("/proc/sys/net/ipv6/bindv6only").write_text("1")
subprocess.run(["ip", "address", "add", "10.7.0.1/32", "dev", "lo"], check=True)
subprocess.run(["umount", "--lazy", "/etc/hosts"], check=True)

with HostnameNetwork("10.7.0.1") as network:
    device = network.create_person("Owner")
    wait_until(lambda: device.get_status()["is_connected"], "the device connects to a relay with only an A record", 15)
