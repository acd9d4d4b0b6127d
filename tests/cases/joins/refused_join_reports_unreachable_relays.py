"""A join that the relays refuse by allowed_identities must not be reported as unreachable or replaced relays.

Steps: three relays allow only the feed's owner. Another person runs `tangle feed join` with the owner's invite.
--control adds that person to allowed_identities.
Expected: the refusal as the cause, and the operator as the fix.
With the bug: "no relay is reachable (...)", and the advice that "the invite's relays may have been replaced: ask
for a new invite". The refusal appears only in the parentheses.
"""

import json
import os
import subprocess
import sys

from harness import Network, find_binary, require

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")
is_control = "--control" in sys.argv

with Network(3) as network:
    owner, newcomer = network.create_person("Owner"), network.create_person("Newcomer")
    feed = owner.create_feed("Garden")
    ticket = owner.call("POST", f"/feeds/{feed}/invites", {})["ticket"]
    owner.publish_post(feed, "first", wait_saved=True)
    newcomer.kill()
    allowed_identities = [owner.identity, newcomer.identity] if is_control else [owner.identity]
    for index, relay in enumerate(network.relays):
        relay.kill()
        config_path = network.directory / "config" / f"relay-{index}.toml"
        config_path.write_text(f"allowed_identities = {json.dumps(allowed_identities)}\n{config_path.read_text()}")
        relay.start()

    command = [find_binary("tangle"), "--data-dir", newcomer.data_directory, "feed", "join", ticket]
    result = subprocess.run(command, capture_output=True, text=True, timeout=90)
    output = " ".join((result.stdout + result.stderr).split())
    false_claims = [claim for claim in ("no relay is reachable", "may have been replaced") if claim in output]
    require(not false_claims, f"`feed join` printed {false_claims}, although every relay answered: {output}")
    require(is_control or "the network is closed" in output, f"`feed join` omitted the refusal: {output}")
