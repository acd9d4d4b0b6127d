"""`device revoke` does not mention the members whom the revoked device has removed.

Steps: a stolen device removes a member. The owner revokes that device.
Expected: the command names the member and `tangle feed restore`, which lists that member.
With the bug: it names neither.
"""

from harness import Network, require, run_command, wait_for_convergence, wait_until

with Network(3) as network:
    owner, member = network.create_person("Wu"), network.create_person("Amara")
    feed = owner.create_feed("Garden")
    owner.add_members(feed, [member], "writer")
    owner.publish_post(feed, "text", wait_saved=True)
    stolen_device = network.link_device(owner)
    wait_for_convergence(feed, [owner, stolen_device], 60)
    stolen_device.call("POST", f"/feeds/{feed}/revocations", {"identities": [member.identity]})
    wait_until(lambda: len(owner.call("GET", f"/feeds/{feed}/members")["members"]) == 1, "setup: the removal", 60)
    output = run_command("tangle", "device", "revoke", stolen_device.key, "--data-dir", owner.data_directory)
    require("Amara, writer" in output and "tangle feed restore" in output, f"the command printed only {output!r}")
    wait_until(lambda: owner.call("GET", f"/feeds/{feed}/lapsed-members")["members"], "a restorable member", 60)
