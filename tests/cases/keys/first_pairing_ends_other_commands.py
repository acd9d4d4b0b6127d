"""Without a daemon, the first `device invite` takes the device away from other commands when its pairing ends.

Steps: run `tangle device invite` for a laptop. While it waits, run `tangle log --follow`, and `tangle device invite`
for a tablet. Link the laptop, and once the first invite has exited, link the tablet.
Expected: both tickets work, and `log --follow` runs until a signal.
With the bug: the second invite exits 0 at once, and its ticket fails. `log --follow` exits 1 with "the daemon has
stopped", although nobody has stopped anything. --control keeps a daemon running.
"""

import json
import subprocess
import sys
import time

from harness import Network, find_binary, require

with Network(3) as network:
    phone = network.create_person("Author")
    feed = phone.create_feed("Garden")
    phone.publish_post(feed, "Hello", wait_saved=True)
    if "--control" not in sys.argv:
        phone.kill()
    processes = []

    def start_command(data_directory, *arguments):
        command = [find_binary("tangle"), *arguments, "--data-dir", str(data_directory), "--listen", "127.0.0.1:0"]
        processes.append(subprocess.Popen([*command, "--json"], stdout=subprocess.PIPE))
        return processes[-1]

    def read_ticket(invite):
        return json.loads(invite.stdout.readline())["ticket"]

    def link_device(name, ticket):
        return start_command(network.directory / name, "init", "--link", ticket).wait(40)

    try:
        first_invite = start_command(phone.data_directory, "device", "invite")
        first_ticket = read_ticket(first_invite)
        follower = start_command(phone.data_directory, "log", feed, "--follow")
        second_invite = start_command(phone.data_directory, "device", "invite")
        time.sleep(2)
        require(link_device("laptop", first_ticket) == 0, "setup: the first pairing failed")
        first_invite.wait(20)
        exit_code = link_device("tablet", read_ticket(second_invite))
        require(
            exit_code == 0 and follower.poll() is None,
            f"exit code of the second pairing: {exit_code}; of log --follow: {follower.poll()}",
        )
    finally:
        for process in processes:
            process.kill()
