# Requires: chromium
"""A member's unsent draft stays in the page's input when the owner converts the feed.

Steps: a member types a draft and does not send it. The owner converts the feed, and publishes a post.
Expected: the page shows that post, and the input still has the draft. --control leaves the conversion out.
"""

import sys

from conversions import convert_feed, create_format_1_feed
from devtools import Browser
from harness import Network, require, wait_until

DRAFT = "A long reply that took ten minutes"


def main() -> None:
    with Network(3) as network, Browser(network.directory / "profile") as browser:
        owner, member = network.create_person("Owner"), network.create_person("Member")
        feed = create_format_1_feed(owner, [member])
        browser.open_tab(member.api["url"] + member.call("POST", "/web-logins")["path"])
        browser.click_element(f'a[href*="{feed}"]')
        wait_until(lambda: browser.find_element(".composer textarea:enabled"), "setup: the input is enabled", 20)
        browser.evaluate_script("document.querySelector('.composer textarea').select()")
        browser.call_method("Input.insertText", text=DRAFT)
        if "--control" not in sys.argv:
            convert_feed(owner, feed, [member])
        owner.publish_post(feed, "A later post")
        is_shown = "document.querySelector('.timeline').innerText.includes('A later post')"
        wait_until(lambda: browser.evaluate_script(is_shown), "setup: the page shows the later post", 20)
        text = browser.evaluate_script("document.querySelector('.composer textarea').value")
        require(text == DRAFT, f"the input has {text!r}, expected the draft")
        if "--control" in sys.argv:
            return

        # A newcomer's page keeps a draft under the successor's ID until the predecessor has arrived.
        update = f"updateDraft({member.get_feed(feed)['id']!r}, (draft) => (draft.text = 'More'))"
        browser.evaluate_script(f"import('/js/drafts.js').then(({{ updateDraft }}) => {update})")
        owner.publish_post(feed, "A refresh")
        read_lines = "document.querySelector('.composer textarea').value.split('\\n').sort()"
        wait_until(lambda: browser.evaluate_script(read_lines) == [DRAFT, "More"], "the input has both drafts", 20)


if __name__ == "__main__":
    main()
