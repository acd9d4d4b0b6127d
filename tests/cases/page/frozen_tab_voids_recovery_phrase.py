# Requires: chromium browser-app
"""The 24 words become invalid if the only tab is frozen while the person records them in another app.

Steps: enter a name and an invite. While the words are shown, the tab is frozen and resumed. Confirm the words.
Expected: the identity exists.
With the bug: the confirmation fails with `phrase_expired`. --control does not freeze the tab.
"""

import sys
import time

from devtools import Browser
from harness import Network, require, wait_until

IS_CONTROL = "--control" in sys.argv


with Network(3) as network, Browser(network.directory / "profile") as browser:
    owner = network.create_person("Owner")
    invite = owner.call("POST", f"/feeds/{owner.create_feed('Garden')}/invites", {"role": "writer"})["ticket"]
    browser.open_app()
    for index, text in enumerate(["Newcomer", invite]):
        browser.evaluate_script(f"document.querySelectorAll('.setup :is(input, textarea)')[{index}].value = {text!r}")
    browser.click_button("Join", timeout=10)
    wait_until(lambda: browser.find_element(".phrase"), "setup: the page shows the words", 20)
    if not IS_CONTROL:
        for state in ("frozen", "active"):
            browser.call_method("Page.setWebLifecycleState", state=state)
            time.sleep(2)
    browser.click_button("I have written them down", timeout=10)
    time.sleep(3)
    dialog_text = browser.evaluate_script("document.querySelector('dialog[open] .error')?.innerText")
    require((browser.call_api("GET", "/status") or {}).get("identity"), f"no identity exists: {dialog_text}")
