# Requires: chromium
"""With 8,000 followed feeds, each refresh blocks the page's main thread for about a second, also while idle.

Steps: create 7,999 feeds, open the page, and record its long tasks for 12 s. No post arrives.
Expected: no task takes 400 ms.
With the bug: one takes about 1,100 ms every 5 s.
--control creates 500 feeds.
"""

import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from devtools import Browser
from harness import Network, require, run_command, wait_until

FEED_COUNT = 500 if "--control" in sys.argv else 7999
MAX_TASK_DURATION_MS = 400
OBSERVER_SCRIPT = """window.durationsMs = [];
new PerformanceObserver((list) => durationsMs.push(...list.getEntries().map((entry) => entry.duration)))
  .observe({ type: "longtask" })"""


def main() -> None:
    with Network(3) as network, Browser(network.directory / "profile") as browser:
        device = network.start_device("--name", "Wu")
        with ThreadPoolExecutor(16) as executor:
            list(executor.map(lambda index: device.create_feed(f"Customer {index:05}"), range(FEED_COUNT)))
        login = json.loads(run_command("tangle", "web", "--no-open", "--json", "--data-dir", device.data_directory))
        browser.open_tab(login["url"])
        wait_until(lambda: browser.find_element(".feeds a"), "setup: the page lists the feeds", 60)
        time.sleep(8)
        browser.evaluate_script(OBSERVER_SCRIPT)
        time.sleep(12)
        durations_ms = browser.evaluate_script("durationsMs")
        require(
            max(durations_ms, default=0) < MAX_TASK_DURATION_MS,
            f"the idle page had tasks of {durations_ms} ms, expected under {MAX_TASK_DURATION_MS} ms",
        )


if __name__ == "__main__":
    main()
