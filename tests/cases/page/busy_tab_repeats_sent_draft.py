# Requires: chromium
"""A tab that handles input before it learns that another tab has sent the shared draft sends that draft again.

Steps: two tabs show a draft. The second is busy while the first sends it, and then handles more text and a click on
Send before its `storage` event.
Expected: one post has the draft's text.
With the bug: two posts have it.
"""

import json

from devtools import Browser
from harness import Network, require, run_command, wait_until

BUSY_TAB_SCRIPT = """setTimeout(() => {
  document.cookie = "state=busy";
  for (const deadline = Date.now() + 10000; document.cookie !== "state=sent" && Date.now() < deadline; );
  document.querySelector(".composer textarea").value += "Second";
  document.querySelector(".composer button.primary").click();
})"""

with Network(3) as network, Browser(network.directory / "profile") as browser:
    owner = network.create_person("Wu")
    feed, sessions = owner.create_feed("Garden"), []
    for _ in range(2):
        login = run_command("tangle", "web", "--no-open", "--json", "--data-dir", owner.data_directory)
        browser.open_tab(json.loads(login)["url"])
        browser.click_element(f'a[href*="{feed}"]')
        wait_until(lambda: browser.find_element(".composer textarea:enabled"), "setup: the page shows the feed", 20)
        sessions.append(browser.session)
    browser.evaluate_script("document.querySelector('.composer textarea').focus()")
    browser.call_method("Input.insertText", text="First")
    browser.session = sessions[0]
    wait_until(
        lambda: browser.evaluate_script("document.querySelector('textarea').value"), "setup: the draft is shared"
    )
    browser.session = sessions[1]
    browser.evaluate_script(BUSY_TAB_SCRIPT)
    browser.session = sessions[0]
    wait_until(lambda: browser.evaluate_script("document.cookie"), "setup: the second tab is busy")
    browser.click_element(".composer button.primary")
    browser.evaluate_script("document.cookie = 'state=sent'")
    wait_until(lambda: "Second" in str(owner.read_timeline(feed)), "setup: the second tab's post is published", 30)
    wait_until(lambda: not browser.find_element(".composer .pending"), "setup: the queue is empty", 30)
    texts = [post["text"] for post in owner.read_timeline(feed)]
    require(sum("First" in text for text in texts) == 1, f"the draft was not published once: {texts}")
