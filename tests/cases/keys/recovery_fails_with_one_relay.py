"""On a network of one relay, a recovery that has taken effect exits 1 and says that the earlier keys still work.

Steps: a person on a network of one relay runs `init --recover --network TICKET`. --control uses two relays.
Expected, and so with 5e1c89f8: the command succeeds, and lists the revoked keys.
Actual: "the recovery is not in effect, and the earlier keys still work", while the earlier device is revoked. The
hint is to upgrade the relay or to recover again with `--format 1`, neither of which helps.
"""

import subprocess
import sys
import time

from command_line import create_command
from devices import create_device
from harness import Network, require, wait_until

IS_CONTROL = "--control" in sys.argv

with Network(2 if IS_CONTROL else 1) as network:
    phone, created = create_device(network, "--name", "Ana")
    phone.publish_post(phone.create_feed("Garden"), "hello")
    wait_until(lambda: phone.get_status()["is_current"], "setup: the phone is current")
    time.sleep(2)
    command = create_command(network.directory / "recovered", "init", "--recover", "--network", network.ticket)
    result = subprocess.run(command, input=created["recovery_phrase"], capture_output=True, text=True, timeout=60)
    wait_until(lambda: phone.get_status()["is_revoked"], "setup: the earlier key is revoked")
    require(
        result.returncode == 0,
        f"the recovery exited {result.returncode}, although the earlier key is revoked: "
        + " ".join(result.stderr.partition("error:")[2].split())[:120],
    )
