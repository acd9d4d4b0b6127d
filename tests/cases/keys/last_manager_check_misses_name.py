"""`tangle device revoke NAME` revokes the last `manage` device without --force, if the name is not in normal form.

Steps: a `manage` device is paired with --name "laptop " (a trailing space), and revokes the first device. It then runs
`tangle device revoke laptop`. --control pairs it with the name "laptop". A decomposed accent has the same effect.
Expected: the command fails and asks for --force.
Actual: it succeeds. The check compares names byte for byte, whereas the lookup trims and normalizes them.
"""

import sys

from command_line import run_json, run_tangle
from harness import Network, require

with Network(3) as network:
    phone = network.create_person("Ana")
    name = "laptop" if "--control" in sys.argv else "laptop "
    invite = run_json(phone.data_directory, "device", "invite", "--manage", "--name", name)
    laptop = network.start_device("--link", invite["ticket"])
    run_json(laptop.data_directory, "device", "revoke", phone.key)
    result = run_tangle(laptop, "device", "revoke", "laptop")
    require(not laptop.get_status()["is_revoked"], "the last `manage` device has revoked itself without --force")
    require("--force" in result.stderr, f"the error does not name --force: {result.stderr}")
