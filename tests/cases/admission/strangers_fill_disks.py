"""Identities that nobody has invited can store 8 GiB each on every home.

Steps: 3 relays with the default limits. A stranger, who has granted a second stranger a role, posts 40 MB. The operator
then vouches for that stranger, and the second one posts 40 MB.
Expected: the relays store at most 32 MiB, and the refusal names the cause and the command. After that command, the
posts of both are saved without a further step.
With the bug: the relays save everything.
"""

from harness import Network, require

from admission import publish_bytes, run_operator_command, wait_for_refusal, wait_until_saved

with Network(3) as network:
    first, second = network.create_stranger("First"), network.create_stranger("Second")
    feed = first.create_feed("Flood")
    first.add_members(feed, [second])
    publish_bytes(first, feed, 40_000_000)
    wait_for_refusal(first, "nobody has vouched", f"tangle network vouch {first.identity}")
    stored_bytes = max(relay["status"]["disk_bytes"] for relay in run_operator_command(network, "status")["relays"])
    require(stored_bytes < 36_000_000, f"a relay stores {stored_bytes} bytes of a stranger")
    require(not run_operator_command(network, "sponsors", second.identity)["is_vouched"], "a stranger has vouched")

    run_operator_command(network, "vouch", first.identity)
    wait_until_saved(first, "the vouched identity")
    publish_bytes(second, second.create_feed("Own"), 40_000_000)
    wait_until_saved(second, "its invitee")
    chain = [link["identity"] for link in run_operator_command(network, "sponsors", second.identity)["chain"]]
    require(chain == [second.identity, first.identity], f"the chain of sponsors is {chain}")
