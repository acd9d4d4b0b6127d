# Requires: strace
"""An `init` that is killed, or cannot print, leaves an identity whose 24 words were never shown.

Steps: run `init --name` with a full stdout, and then with SIGKILL at each `write` and each `fdatasync` in turn, as text
and as JSON. With `--json --join`, also kill it while it waits for an admin.
Expected: either the output has the words, or the directory has no identity and `init` can be repeated.
"""

import itertools
import json
import os
import re
import subprocess
import tempfile
import time
from pathlib import Path

from harness import Network, find_binary, require, run_command

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")
directory_indexes = itertools.count()


def create_init_command(options: list[str]) -> list[str]:
    data_directory = network.directory / f"init-{next(directory_indexes)}"
    return [find_binary("tangle"), "init", "--name", "Wu Lin", *options, "--data-dir", str(data_directory)]


def check_output(command: list[str], output: str, fault: str) -> None:
    if not re.search(r'24\. [a-z]+|"recovery_phrase":"([a-z]+ ){23}[a-z]+"', output):
        repetition = subprocess.run(command, capture_output=True, text=True)
        require(repetition.returncode == 0, f"after {fault}, the words were not shown: {repetition.stderr}")


with Network(2) as network:
    for options in ([], ["--json"]):
        command = create_init_command(options)
        with Path("/dev/full").open("w") as full_device:
            subprocess.run(command, stdout=full_device, stderr=subprocess.DEVNULL)
        check_output(command, "", "a full stdout")
        for system_call in ("write", "fdatasync"):
            for call_number in itertools.count(1):
                command = create_init_command(options)
                injection = f"inject={system_call}:signal=KILL:when={call_number}"
                strace = ["strace", "-f", "-o", os.devnull, "-e", f"trace={system_call}", "-e", injection]
                result = subprocess.run([*strace, *command], capture_output=True, text=True)
                check_output(command, result.stdout, f"a kill at {system_call} {call_number}")
                if result.returncode == 0:
                    require(call_number > 1, f"setup: init made no {system_call} call")
                    break

    admin = network.create_person("Admin")
    feed = admin.create_feed("Garden")
    invite = run_command("tangle", "feed", "invite", feed, "--data-dir", admin.data_directory).strip()
    admin.kill()
    with tempfile.TemporaryFile("w+") as output:
        command = create_init_command(["--json", "--join", invite])
        process = subprocess.Popen(command, stdout=output)
        time.sleep(2)
        process.kill()
        process.wait()
        output.seek(0)
        check_output(command, output.read(), "a kill during the join")
    created = json.loads(subprocess.run(create_init_command(["--json", "--join", invite]), capture_output=True).stdout)
    require(set(created) == {"identity", "key", "personal_feed", "recovery_phrase", "join"}, f"the output is {created}")
