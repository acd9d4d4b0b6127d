"""A member that receives a key revocation while its disk is full never applies it to the authentication of peers.

A feed's linked `revoke_key` is copied to its identity log in a single step ("copy key revocations" in
crates/tangle-device/src/node/dispatch/mod.rs). The step fails while the store has a write error, although the
feed's posts are accepted and committed later. The error is logged and dropped, and nothing repeats the step, not
even a restart.

Steps:
1. Alice owns a members-only feed, in which Bob is a writer. Alice's laptop (`manage`) goes offline, and is stolen.
2. Bob's disk is full (RLIMIT_FSIZE), and a commit has failed.
3. Alice revokes the laptop, and posts. Bob's disk gets space again, and his copy of the feed equals Alice's.
4. Bob restarts. The thief pairs a new device with the offline laptop, and syncs it directly with Bob.

Expected: Bob, who has the revocation, sends the thief's device no post of the feed.
With the bug: it receives the post that Alice published after the revocation.

`--control` leaves Bob's disk alone.
"""

import resource
import signal
import subprocess
import sys
import time

from harness import ApiError, Device, Network, wait_for_convergence, wait_until

IS_CONTROL = "--control" in sys.argv


def start_with_ignored_file_size_signal(device: Device) -> None:
    """Makes a write beyond RLIMIT_FSIZE fail with an error, as on a full disk."""
    device.kill()
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    original_popen = subprocess.Popen
    subprocess.Popen = lambda *arguments, **options: original_popen(*arguments, **options, restore_signals=False)
    try:
        device.start()
    finally:
        subprocess.Popen = original_popen


def set_file_size_limit(device: Device, byte_count: int) -> None:
    resource.prlimit(device.process.pid, resource.RLIMIT_FSIZE, (byte_count, resource.RLIM_INFINITY))


def has_post(device: Device, post: str) -> bool:
    try:
        return device.call("GET", f"/posts/{post}")["verdict"] == "valid"
    except ApiError:
        return False


with Network(3) as network:
    alice, bob = network.create_person("Alice"), network.create_person("Bob")
    laptop = network.link_device(alice, "manage")
    feed = alice.create_feed("team")
    alice.add_members(feed, [bob])
    alice.publish_post(feed, "before the theft", wait_saved=True)
    wait_for_convergence(feed, [alice, bob, laptop])
    laptop.set_online(False)
    start_with_ignored_file_size_signal(bob)
    wait_until(lambda: bob.get_status()["is_current"], "Bob is current")

    if not IS_CONTROL:
        set_file_size_limit(bob, 1)
    alice.publish_post(feed, "its commit fails on a full disk", wait_saved=True)
    time.sleep(1)
    alice.call("DELETE", f"/devices/{laptop.key}")
    later_post = alice.publish_post(feed, "after the revocation", wait_saved=True)
    time.sleep(1)
    set_file_size_limit(bob, resource.RLIM_INFINITY)
    wait_for_convergence(feed, [alice, bob], 30)
    bob.kill()
    bob.start()
    wait_until(lambda: bob.get_status()["is_current"], "Bob is current")

    # With the relays stopped, the thief's devices learn nothing from them.
    for relay in network.relays:
        relay.kill()
    alice.kill()
    thief = network.link_device(laptop)
    try:
        print("sync:", thief.sync_with(bob))
    except ApiError as error:
        print("sync:", error)
    time.sleep(1)
    is_leaked = has_post(thief, later_post)
    print(f"the thief's device has the post from after the revocation: {is_leaked}")
    if is_leaked:
        print("its state there:", thief.call("GET", f"/posts/{later_post}")["state"])
    sys.exit(1 if is_leaked else 0)
