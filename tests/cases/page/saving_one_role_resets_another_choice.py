# Expected failure: the unsaved role is writer
# Requires: chromium
"""Saving one member's role in the page resets the unsaved role that was chosen for another member.

Steps: in "Members", the owner selects Reader for two writers, and presses "Save" for the first.
Expected: the second still has Reader selected, or has that role.
Actual: the list is rendered again, and the selection silently returns to Writer.
With --control, the owner selects the second role after the save.
"""

import sys

from devices import wait_until_saved
from devtools import Browser
from harness import Network, require, wait_until
from roles import wait_for_role

IS_CONTROL = "--control" in sys.argv


def query_row(member, selector: str) -> str:
    return f"""document.querySelector('dialog [data-key="{member.identity}"] {selector}')"""


def select_reader_role(member) -> None:
    select = query_row(member, "select")
    wait_until(lambda: browser.evaluate_script(f"Boolean({select})"), "setup: the dialog lists the member", 60)
    browser.evaluate_script(f"{select}.value = 'reader'; {select}.dispatchEvent(new Event('change'))")


with Network(3) as network, Browser(network.directory / "profile") as browser:
    owner, first, second = (network.create_person(name) for name in ("Owner", "First", "Second"))
    feed = owner.create_feed("Garden")
    owner.add_members(feed, [first, second])
    wait_until_saved(owner, first, second)
    browser.open_feed(owner, feed)
    browser.click_button("Members", 60)
    select_reader_role(first)
    if not IS_CONTROL:
        select_reader_role(second)
    save_button = query_row(first, "button.primary")
    browser.evaluate_script(f"{save_button}.click()")
    wait_for_role(owner, feed, first, "reader")
    is_rendered = f"{save_button}?.hidden ?? true"
    wait_until(lambda: browser.evaluate_script(is_rendered), "setup: the dialog shows the saved role", 60)
    if IS_CONTROL:
        select_reader_role(second)
    role = browser.evaluate_script(query_row(second, "select") + ".value")
    require(role == "reader", f"the unsaved role is {role} after another member's save, expected reader")
