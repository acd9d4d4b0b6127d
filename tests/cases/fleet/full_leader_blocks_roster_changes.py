"""The roster changes although the fleet log's only voter leads it with a full disk, and so can commit nothing.

Steps: one relay, which can then write no more. Add two relays.
Expected: both commands succeed.
"""

import resource
import signal

from harness import Network, wait_until
from roster_forks import add_relay, require_success

# The relays inherit the signal mask, so a write past RLIMIT_FSIZE fails without ending them.
signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGXFSZ})
with Network(1) as network:
    directory = network.directory / "config"
    author = network.create_person("Author")
    require_success(directory, "status", "--wait", "30s")
    resource.prlimit(network.relays[0].process.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    author.publish_post(author.create_feed("Garden"), "text")
    wait_until(
        lambda: not require_success(directory, "status")["relays"][0]["status"]["is_writable"], "setup: a full disk"
    )
    for _ in range(2):
        add_relay(network, directory).start()
