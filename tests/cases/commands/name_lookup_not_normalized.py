"""A feed or person with an NFC name must be found by the NFD form of that name."""

import os
import subprocess
from pathlib import Path

from harness import Network, find_binary, require

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")


def run_tangle(data_directory: Path, *arguments: str, stdin: bytes = b"") -> subprocess.CompletedProcess:
    command = [find_binary("tangle"), "--data-dir", data_directory, "--json", *arguments]
    return subprocess.run(command, input=stdin, capture_output=True, timeout=60)


with Network(3) as network:
    owner, member = network.create_person("Owner"), network.create_person("Ren\u00e9")
    feed = owner.create_feed("Caf\u00e9")
    owner.add_members(feed, [member])
    commands = {"feed": ["feed", "show", "Cafe\u0301"], "person": ["feed", "revoke", feed, "Rene\u0301"]}
    failures = [kind for kind, arguments in commands.items() if run_tangle(owner.data_directory, *arguments).returncode]
    require(not failures, "lookup by NFD name fails for: " + ", ".join(failures))
