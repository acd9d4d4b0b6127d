"""A feed is current while one home is absent and the link between the other two is cut.

Steps: four relays store 40 feeds. Relay 3 stops. Relays 0 and 1 then lose their link, and the log excludes one of them.
Expected: the other acts with relay 2, so every feed becomes current on the readers, which reach all running relays.
"""

import json
import signal

from harness import Network, allocate_address, run_command, wait_until


def get_network_status(*arguments):
    return json.loads(run_command("tangle", "network", "status", "--network-dir", config, "--json", *arguments))


def is_current(reader):
    return reader.get_status()["is_current"]


with Network(4) as network:
    config = network.directory / "config"
    author = network.create_person("Author")
    feeds = [author.create_feed(f"Feed {index}", is_public=True) for index in range(40)]
    for feed in feeds:
        author.publish_post(feed, "saved", wait_saved=True)
    keys = [relay["key"] for relay in get_network_status("--wait", "30s")["relays"]]
    network.relays[3].kill()
    get_network_status("--wait", "30s")

    for index in (0, 1):
        with open(config / f"relay-{index}.toml", "a") as file:
            file.write(f'\n[peer_addresses]\n{keys[1 - index]} = "{allocate_address()}"\n')
    network.relays[0].process.send_signal(signal.SIGHUP)
    network.relays[1].kill()
    network.relays[1].start()
    # Each reader chooses its gateway at random. The relay crate's `cut_links` tests fix the gateways.
    readers = [network.create_person(f"Reader {index}") for index in range(8)]
    for reader in readers:
        for feed in feeds:
            reader.follow_feed(feed)
    wait_until(lambda: all(map(is_current, readers)), "every feed is current", timeout=20)
