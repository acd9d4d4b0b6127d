# Requires: root nft
# Variants: --kill-both --unseen-return --read-only-run-file
"""A home that misses a post through a short packet loss vouches for an empty disk, and a reader is current without it.

Steps: three relays, each in a network namespace. Packets between home C and the other two are dropped for under a
second. Meanwhile homes A and B save a post. B restarts with an empty disk, and A, which keeps running, is cut off.
C is then reachable again. A member that was offline connects.
Expected: the member is not current, since only A has the post. This is neither case of "What `is_current` cannot
see": no snapshot is restored, and A is never stopped.
With the bug: `is_current: true` without the saved post. `--control` drops C's packets for 3 s, so that C notices.
`--kill-both` kills A instead of cutting it off, and lets only the resets of the old connections reach C.
`--unseen-return` is like `--kill-both`, but A has been down for 5 s, and starts only during the packet loss.
--read-only-run-file is --unseen-return after the run files have become read-only, and each disk has been replaced once.
"""

import json
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from harness import Device, run_command
from lan import CLONE_NEWNET, LIBC, Namespace, Relay, check_result, poll_until

HOSTS = [f"10.50.{index}.2" for index in range(3)]
CLONE_NEWNS = 0x20000
HAS_READ_ONLY_RUN_FILE = "--read-only-run-file" in sys.argv
HAS_UNSEEN_RETURN = "--unseen-return" in sys.argv or HAS_READ_ONLY_RUN_FILE
KILLS_BOTH = "--kill-both" in sys.argv or HAS_UNSEEN_RETURN


def start_device(name):
    created = run_command(
        "tangle", "init", "--name", name, "--network", ticket, "--data-dir", directory / name, "--json"
    )
    nodes.append(Device(directory / name, json.loads(created)))
    nodes[-1].start()
    return nodes[-1]


def isolate_relays(*indexes):
    drop_packets("".join(f"ip saddr {HOSTS[index]} drop; ip daddr {HOSTS[index]} drop; " for index in indexes))


def drop_packets(rules):
    chains = "".join(
        f"chain {hook} {{ type filter hook {hook} priority 0; {rules} }}\n" for hook in ("forward", "output")
    )
    router.run_program("nft", "-f", "-", stdin=f"flush ruleset\ntable inet cut {{\n{chains}}}\n")


def run_attempt(index):
    """Returns whether the reader was current without the post."""
    run_command("tangle", "network", "status", "--network-dir", directory / "config", "--wait", "1m")
    author, reader = start_device(f"author-{index}"), start_device(f"reader-{index}")
    feed = author.create_feed("garden")
    author.add_members(feed, [reader])
    time.sleep(4)
    reader.set_online(False)
    first = HOSTS.index(author.get_status()["relay_address"].split(":")[0])
    second, third = (first + 1) % 3, (first + 2) % 3
    if HAS_UNSEEN_RETURN:
        first, second = second, first
        relays[first].kill()
        time.sleep(5)
    isolate_relays(third)
    if HAS_UNSEEN_RETURN:
        relays[first].start()
    author.publish_post(feed, "saved", wait_saved=True)
    author.kill()
    time.sleep(3 * ("--control" in sys.argv))
    isolate_relays(first, third)
    relays[second].wipe()
    if KILLS_BOTH:
        relays[first].kill()
        drop_packets(f"ip daddr {HOSTS[third]} tcp flags & rst == 0 drop; ")
        time.sleep(1)
        isolate_relays()
    relays[second].start()
    if not KILLS_BOTH:
        isolate_relays(first)
    reader.set_online(True)
    poll_until(lambda: reader.get_feed(feed)["is_current"], 10)
    state = reader.get_feed(feed)
    print(f"is_current {state['is_current']} with {state['post_count']} of 1 saved posts")
    reader.kill()
    isolate_relays()
    if KILLS_BOTH:
        relays[first].start()
    return state["is_current"] and not state["post_count"]


router, directory, nodes = Namespace(), Path(tempfile.mkdtemp(prefix="tangle-bar-")), []
check_result(LIBC.setns(router.descriptor, CLONE_NEWNET))
Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
try:
    ticket = json.loads(
        run_command(
            "tangle",
            "network",
            "init",
            "--output-dir",
            directory / "config",
            *[f"{host}:7400" for host in HOSTS],
            "--json",
        )
    )["network"]
    for index, host in enumerate(HOSTS):
        namespace = Namespace()
        router.run_ip(
            f"link add port{index} type veth peer name eth0 netns {namespace.path}",
            f"addr add 10.50.{index}.1/24 dev port{index}",
            f"link set port{index} up",
        )
        namespace.run_ip(f"addr add {host}/24 dev eth0", "link set eth0 up", f"route add default via 10.50.{index}.1")
        nodes.append(Relay(namespace, directory / f"relay-{index}", directory / "config" / f"relay-{index}.toml"))
        nodes[-1].start()
    relays = list(nodes)
    if HAS_READ_ONLY_RUN_FILE:
        check_result(LIBC.unshare(CLONE_NEWNS))
        subprocess.run(["mount", "--make-rprivate", "/"], check=True)
        subprocess.run(["mount", "--bind", "-o", "ro", directory / "config", directory / "config"], check=True)
        for relay in relays:
            run_command("tangle", "network", "status", "--network-dir", directory / "config", "--wait", "30s")
            relay.wipe()
            relay.start()
    # The killed relay's kernel sometimes retransmits the post to the third home.
    sys.exit(any(run_attempt(index) for index in range(2 if "--control" in sys.argv or HAS_UNSEEN_RETURN else 5)))
finally:
    for node in nodes:
        node.kill()
    shutil.rmtree(directory, ignore_errors=True)
