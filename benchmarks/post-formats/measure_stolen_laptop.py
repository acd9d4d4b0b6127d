"""Measures, in both post formats, the revocation of a laptop that has kept writing offline.

    PYTHONPATH=tests/cases/lib python3 benchmarks/post-formats/measure_stolen_laptop.py [POST_COUNT]

The laptop publishes POST_COUNT posts online, and as many offline, which it gives to a member in a file. Meanwhile
the owner's phone revokes it. Prints one JSON line for each run; the formats alternate.
"""

import json
import os
import sys
import time

from harness import Network, require, run_command, wait_for_convergence

RUN_COUNT = 3
TIMEOUT_S = 300
os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")


def measure_revocation(post_format: int, post_count: int) -> dict[str, float]:
    with Network(3) as network:
        phone, member, reader = (
            network.create_person(name) for name in ("Wu", "Zhao", "Li")
        )
        laptop = network.link_device(phone)
        feed = phone.call("POST", "/feeds", {"name": "Garden", "format": post_format})[
            "id"
        ]
        phone.add_members(feed, [member, reader])
        wait_for_convergence(feed, [phone, laptop, member, reader], TIMEOUT_S)
        laptop.publish_backlog(feed, post_count)
        wait_for_convergence(feed, [phone, laptop, member, reader], TIMEOUT_S)
        for device in (laptop, member):
            device.set_online(False)
        laptop.publish_backlog(feed, post_count)
        export = network.directory / "export"
        run_command(
            "tangle",
            "export",
            export,
            "--feed",
            feed,
            "--data-dir",
            laptop.data_directory,
        )
        run_command("tangle", "import", export, "--data-dir", member.data_directory)

        start = time.monotonic()
        phone.call("DELETE", f"/devices/{laptop.key}")
        revocation_s = time.monotonic() - start
        member.set_online(True)
        convergence_s = wait_for_convergence(feed, [phone, member, reader], TIMEOUT_S)
        labels = [
            post["concurrent_with_revocation"] for post in reader.read_timeline(feed)
        ]
        require(
            labels == [False] * post_count + [True] * post_count,
            f"{sum(labels)} of {len(labels)} have a label",
        )
        return {
            "revocation_s": round(revocation_s, 3),
            "convergence_s": round(convergence_s, 3),
        }


for _ in range(RUN_COUNT):
    for version in (1, 2):
        result = measure_revocation(version, int(sys.argv[1]) if sys.argv[1:] else 5000)
        print(json.dumps({"format": version, **result}), flush=True)
