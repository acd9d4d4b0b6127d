"""A replaced operator key blocks a person on all relays, through one relay that was down during the replacement.

Steps: 3 relays and a backup key. One relay is down while the backup key replaces the stolen operator key, and
`network policy` then shows no block. That relay starts, and has not yet met the others, which are paused
(--control: they are not, and it meets them first). The replaced key runs `network block`. The others resume.
Expected: the relay drops what the replaced key has given it, as it does with a roster, and the relays that
know of the replacement accept nothing new from that key.
Actual: they copy the block, and refuse the person until the operator notices and withdraws it.
"""

import shutil
import sys
import time

from harness import Network, require
from roster_forks import require_success, run_network_command

with Network(3) as network:
    directory, stolen, backup, new = (network.directory / name for name in ["config", "stolen", "backup", "new"])
    person = network.create_person("Wu Lin")
    require_success(directory, "status", "--wait", "30s")
    require_success(directory, "create-key", "backup", "--output-dir", backup)
    require_success(directory, "status", "--wait", "30s")
    stolen.mkdir()
    for name in ["operator.key", "roster.toml"]:
        shutil.copy(directory / name, stolen)
    absent, *others = network.relays
    absent.kill()
    require_success(backup, "create-key", "operator", "--output-dir", new)
    require(not require_success(new, "policy")["blocked_identities"], "setup: an identity is blocked")

    if "--control" in sys.argv:
        absent.start()
        require_success(new, "status", "--wait", "30s")
    else:
        for relay in others:
            relay.pause()
        absent.start()
    print(run_network_command(stolen, "block", "identity", person.identity).stderr.strip())
    for relay in others:
        relay.resume()
    require_success(new, "status", "--wait", "30s")
    time.sleep(2)

    absent.kill()
    is_blocked = person.identity in require_success(new, "policy")["blocked_identities"]
    print(f"relay_refusal: {person.get_status()['relay_refusal']}")
    require(not is_blocked, "the replaced key has blocked the person on the relays that knew of its replacement")
