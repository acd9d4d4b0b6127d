"""After an outage, devices need over 10 s to find the first relays that have returned.

Steps: 28 relays and 24 devices. All relays are killed, so that their machines refuse connections. After 6 s, two relays
start again (--control: all start).
Expected: every device is connected within 10 s. 5e1c89f8 tries an address every 0.3 s, and needs 8 s at most.
Actual: the backoff of 0.5 to 1 s is shared by all addresses, so one pass over the roster takes 21 s.
"""

import sys
import time

from harness import Network, require
from lan import map_parallel

with Network(28) as network:
    devices = [network.create_stranger(f"Person {index}") for index in range(24)]
    for relay in network.relays:
        relay.kill()
    time.sleep(6)
    map_parallel(lambda relay: relay.start(), network.relays if "--control" in sys.argv else network.relays[:2])
    start_time, pending_devices = time.monotonic(), devices
    while pending_devices and time.monotonic() < start_time + 10:
        time.sleep(0.2)
        pending_devices = [device for device in pending_devices if not device.get_status()["relay_address"]]
    require(not pending_devices, f"{len(pending_devices)} of 24 devices had no relay 10 s after two relays returned")
