# Requires: chromium
# Racy: the busy tab must check the stored draft between the Send and its storage event
"""A busy tab that has once sent a post overwrites what is typed in another tab, without any input of its own.

Steps: the second tab runs tasks of 200 ms, and sends a post. Then the user sends a text in the first tab, and types
another. This repeats up to six times.
Expected: the input has the typed text.
With the bug: the sent text returns to the input for a moment, and the next one lacks its first characters.
--control sends the earlier post in the first tab.
"""

import sys
import time

from devtools import Browser
from harness import Network, require, wait_until

BUSY_TAB_SCRIPT = """{
  const { port1, port2 } = (window.busyChannel = new MessageChannel());
  port1.onmessage = () => {
    for (const deadline = Date.now() + 200; Date.now() < deadline; );
    port2.postMessage(null);
  };
  port2.postMessage(null);
}"""
KEY_INTERVAL_S = 0.12
EXPECTED_TEXTS = [f"{amount} kg" for amount in range(110, 116)]


def type_text(browser, text):
    for character in text:
        browser.call_method("Input.insertText", text=character)
        time.sleep(KEY_INTERVAL_S)


with Network(3) as network, Browser(network.directory / "profile") as browser:
    owner = network.create_person("Wu")
    feed, sessions = owner.create_feed("Garden"), []
    for _ in range(2):
        browser.open_tab(owner.api["url"] + owner.call("POST", "/web-logins")["path"])
        browser.click_element(f'a[href*="{feed}"]')
        wait_until(lambda: browser.find_element(".composer textarea:enabled"), "setup: the page shows the feed", 20)
        sessions.append(browser.session)
    browser.evaluate_script(BUSY_TAB_SCRIPT)
    for index, expected_text in enumerate(EXPECTED_TEXTS):
        browser.session = sessions[0 if "--control" in sys.argv else 1]
        browser.send_text("Earlier post")
        post_count = 2 * index + 1
        wait_until(lambda count=post_count: len(owner.read_timeline(feed)) == count, "setup: the earlier post", 30)
        time.sleep(1.5 + index * 0.035)
        browser.session = sessions[0]
        browser.call_method("Page.bringToFront")
        browser.evaluate_script("document.querySelector('.composer textarea').focus()")
        type_text(browser, "Buy")
        time.sleep(0.3)
        browser.call_method("Input.dispatchKeyEvent", type="keyDown", key="Enter")
        time.sleep(0.3)
        type_text(browser, expected_text)
        time.sleep(1)
        draft = browser.evaluate_script("document.querySelector('.composer textarea').value")
        require(draft == expected_text, f"the draft differs from the typed {expected_text!r}: {draft!r}")
