"""`device invite` ignores SIGINT and SIGTERM while a pager holds up another command, and its ticket still pairs.

Steps: without a daemon, run `tangle device invite`, and `tangle log --all` into a pipe that is not read, as with a
pager. Send SIGINT and SIGTERM to the invite.
Expected: it stops within 10 s. It did so after 5 s before it began to wait for other commands without a timeout.
With the bug: it runs for as long as the pager, and `init --link` with the ticket succeeds.
--control runs no `log`.
"""

import json
import signal
import subprocess
import sys

from harness import Network, find_binary

SHUTDOWN_TIMEOUT_S = 10

with Network(3) as network:
    phone = network.create_person("Author")
    feed = phone.create_feed("Garden")
    phone.publish_backlog(feed, 1000)
    phone.kill()
    command, listen_options = [find_binary("tangle"), "--data-dir"], ["--listen", "127.0.0.1:0"]
    invite_command = [*command, phone.data_directory, "device", "invite", "--json", *listen_options]
    phone.process = subprocess.Popen(invite_command, stdout=subprocess.PIPE)
    ticket = json.loads(phone.process.stdout.readline())["ticket"]
    arguments = ["status"] if "--control" in sys.argv else ["log", feed, "--all"]
    with subprocess.Popen([*command, phone.data_directory, *arguments], stdout=subprocess.PIPE) as reader:
        reader.stdout.read(1)
        phone.process.send_signal(signal.SIGINT)
        phone.process.send_signal(signal.SIGTERM)
        try:
            phone.process.wait(SHUTDOWN_TIMEOUT_S)
        except subprocess.TimeoutExpired:
            link_command = [*command, network.directory / "laptop", "init", "--link", ticket, *listen_options]
            exit_code = subprocess.run(link_command, capture_output=True, timeout=40).returncode
            sys.exit(f"`device invite` runs {SHUTDOWN_TIMEOUT_S} s after the signals; `init --link` exited {exit_code}")
