"""A relay that nobody can dial answers `/readyz` with `ready`.

Steps: 3 relays. Relay 0 listens on another port than its roster address, as behind NAT. It then restarts at its
address while the others are down. The only relay of another network starts too.
Expected: relay 0 first fails `/readyz`, and its log, its metric and `network status` name the cause. The others, and the
relays without a peer, report nothing of the kind.
With the bug: 200 "ready".
"""

import time
from pathlib import Path

from harness import Network, allocate_address, require, wait_until

from admission import fetch_text, read_metrics, restart_with_metrics, run_operator_command

with Network(3) as network, Network(1) as single_network:
    single_url = restart_with_metrics(single_network.relays[0])
    run_operator_command(network, "status", "--wait", "30s")
    relay, other_url = network.relays[0], restart_with_metrics(network.relays[1])
    url = restart_with_metrics(relay, "--listen", allocate_address())
    wait_until(lambda: "cannot dial" in fetch_text(f"{url}/readyz")[1], "/readyz names the failed dials", 20)
    metrics = read_metrics(url)
    require((metrics["ready"], metrics["undialable"], metrics["linked_relays"]) == (0, 1, 3), f"metrics: {metrics}")
    require("nobody can dial" in Path(f"{relay.data_directory}.log").read_text(), "the log does not name the cause")
    error = run_operator_command(network, "status")["relays"][0]["error"]
    require("nobody can dial it" in error, f"network status says {error!r}")
    require(fetch_text(f"{other_url}/readyz")[0] == 200, "a relay that can be dialled is not ready")

    for node in network.relays:
        node.kill()
    del relay.arguments[-2:]
    relay.start()
    time.sleep(5)
    require(read_metrics(url)["undialable"] == 0, "a relay whose peers are down calls itself undialable")
    require(fetch_text(f"{single_url}/readyz")[0] == 200, "the only relay of a network is not ready")
