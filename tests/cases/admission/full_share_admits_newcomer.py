"""Strangers who have used up their common share keep neither members nor a newcomer with an invite from saving.

Steps: 5 relays with a share of 1 byte. A member issues an invite. A newcomer runs `init --join`, posts in the feed and in a
feed of its own, and invites a third person, who does the same.
Expected: a stranger is refused, and all posts of the three are saved.
"""

from harness import Network, wait_until

from admission import publish_bytes, set_limits, wait_for_refusal, wait_until_saved

with Network(5) as network:
    set_limits(network, all_strangers_storage_bytes=1)
    for relay in network.relays:
        relay.kill()
        relay.start()
    inviter = network.create_person("Organizer")
    feed = inviter.create_feed("Garden")
    wait_until_saved(inviter, "the organizer")
    wait_for_refusal(network.create_stranger("Stranger"), "all such identities together", "invite")
    for name in ["Newcomer", "Neighbour"]:
        ticket = inviter.call("POST", f"/feeds/{feed}/invites", {"role": "writer"})["ticket"]
        newcomer = network.start_device("--name", name, "--join", ticket)
        wait_until(lambda: not newcomer.is_publish_refused(feed), f"{name} may post", 20)
        inviter, feed = newcomer, newcomer.create_feed(f"Street of {name}")
        publish_bytes(newcomer, feed, 200_000)
        wait_until_saved(newcomer, name)
