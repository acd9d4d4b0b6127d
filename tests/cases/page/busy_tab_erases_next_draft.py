# Requires: chromium
"""A busy tab that sends its outdated draft erases the draft that another tab has typed since.

Steps: two tabs show a draft. The second is busy while the first sends it and types a new one. The second handles a click on Send.
Expected: the new draft is kept.
With the bug: it is in no tab and no post.
--control leaves out the second tab's click.
"""

import sys
import time

from devtools import Browser
from harness import Network, require, wait_until

BUSY_TAB_SCRIPT = """setTimeout(() => {
  document.cookie = "state=busy";
  for (const deadline = Date.now() + 10000; document.cookie !== "state=sent" && Date.now() < deadline; );
  for (const deadline = Date.now() + 500; Date.now() < deadline; );
  if (SENDS_DRAFT) document.querySelector(".composer button.primary").click();
})""".replace("SENDS_DRAFT", "false" if "--control" in sys.argv else "true")
READ_DRAFT_SCRIPT = "document.querySelector('.composer textarea').value"

with Network(3) as network, Browser(network.directory / "profile") as browser:
    owner = network.create_person("Wu")
    feed, sessions = owner.create_feed("Garden"), []
    for _ in range(2):
        browser.open_tab(owner.api["url"] + owner.call("POST", "/web-logins")["path"])
        browser.click_element(f'a[href*="{feed}"]')
        wait_until(lambda: browser.find_element(".composer textarea:enabled"), "setup: the page shows the feed", 20)
        sessions.append(browser.session)
    browser.evaluate_script("document.querySelector('.composer textarea').focus()")
    browser.call_method("Input.insertText", text="First")
    time.sleep(2)
    browser.evaluate_script(BUSY_TAB_SCRIPT)
    browser.session = sessions[0]
    wait_until(lambda: browser.evaluate_script("document.cookie"), "setup: the second tab is busy")
    browser.click_element(".composer button.primary")
    browser.call_method("Input.insertText", text="Second")
    require(browser.evaluate_script(READ_DRAFT_SCRIPT) == "Second", "setup: the new draft is not shown")
    browser.evaluate_script("document.cookie = 'state=sent'")
    time.sleep(5)
    draft, texts = browser.evaluate_script(READ_DRAFT_SCRIPT), [post["text"] for post in owner.read_timeline(feed)]
    require(draft == "Second", f"the draft is {draft!r}, and the posts are {texts}")
