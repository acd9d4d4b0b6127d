# Requires: root
"""A device in the background converges within 10 s of the end of an outage, also if nobody reads its status.

Steps: as in background_device_converges_late_after_outage, with an outage of 30 s. Only the reader's timeline is read.
Expected: the reader has the post within 10 s.
Actual: it comes about 20 s later. The gateway leaves the post to TCP's retransmission, whose delay doubles with the
outage's length, and the device probes its gateway only for a request for `is_current`.
With --control the reader stays in the foreground.
"""

import sys
import time

import link
from harness import Network, require, wait_until
from lan import poll_until

mobile_link = link.Link()
with Network(3, host=link.RELAY_HOST) as network:
    author = network.create_person("Author")
    feed = author.create_feed("Garden", is_public=True)
    author.publish_post(feed, "Welcome", wait_saved=True)
    with mobile_link.enter_device_namespace():
        reader = network.create_stranger("Reader")
        reader.follow_feed(feed)
        wait_until(lambda: reader.get_feed(feed)["is_current"], "the reader is current")
        reader.call("PUT", "/network", {"is_online": True, "is_background": "--control" not in sys.argv})
    time.sleep(3)

    mobile_link.set_profile("blackout")
    post_id = author.publish_post(feed, "Tomatoes are in", wait_saved=True)
    time.sleep(30)
    mobile_link.set_profile("ideal")

    with mobile_link.enter_device_namespace():
        seconds = poll_until(lambda: post_id in reader.read_post_ids(feed), 10)
    require(seconds is not None, "the reader lacks one saved post 10 s after healing")
