# Requires: chromium browser-app
"""One failed start of the browser device is permanent for all tabs, until the user closes the tab in which it
happened.

`runDevice` (browser/src/worker.js) holds the Web Lock whether or not the module, the files and the store have
opened, and answers every request with the stored rejection. An unhandled rejection raises no `error` event, so
nothing restarts.

Steps:
1. The first download of the WebAssembly module fails with 503. All later ones succeed.
2. Open a tab, and call `GET /v1/status`.
3. Open a second tab, and repeat the call in it for 10 s.

Expected: a worker starts the device, and the second tab gets an HTTP answer.
With the bug: every call fails with the first download's error.

`--control` lets the first download succeed.
"""

import itertools
import sys

from browser import run_browser_test
from harness import require

TEST = """
async function runTest() {
  const firstTab = await openTab();
  await log("first tab: " + JSON.stringify(await firstTab.call("GET", "/status", undefined, 5000)).slice(0, 160));
  const secondTab = await openTab();
  let result;
  for (let count = 0; count < 10 && !result?.status; count++) {
    await sleep(1000);
    result = await secondTab.call("GET", "/status", undefined, 5000);
  }
  await log("second tab: " + JSON.stringify(result).slice(0, 160));
  return Boolean(result.status);
}
"""

module_requests = itertools.count()


def fail_first_download(path: str, content: bytes) -> bytes | None:
    return None if path.endswith(".wasm") and next(module_requests) == 0 and "--control" not in sys.argv else content


require(run_browser_test(TEST, fail_first_download), "the second tab gets no answer after a failed start")
