"""A post whose text a device has shown turns into `awaiting_key` when an edit arrives before its key.

Steps, with 3 relays, a members-only feed, and no fault:
1. A writer publishes a post. The owner removes another member, so the writer's next text needs a new epoch.
2. The writer goes offline. The owner adds a newcomer, who shows the post's text. The owner's daemon stops.
3. The writer edits the post offline and exports the feed. The newcomer imports the file.

Expected: the newcomer shows the original or the edited text at all times.
With the bug: the post has the state `awaiting_key` and no text until a holder of the epoch connects.
--control leaves out the removal, so the edit uses the earlier epoch.
"""

import os
import sys
import time

from harness import Network, require, run_command, wait_until

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")

with Network(3) as network:
    owner, writer, leaver, newcomer = (
        network.create_person(name) for name in ("Owner", "Writer", "Leaver", "Newcomer")
    )
    feed = owner.create_feed("Garden")
    owner.add_members(feed, [writer, leaver])
    post_id = writer.publish_post(feed, "original text", wait_saved=True)
    wait_until(lambda: owner.get_feed(feed)["post_count"] == 1, "the owner shows the post")
    if "--control" not in sys.argv:
        owner.call("POST", f"/feeds/{feed}/revocations", {"identities": [leaver.identity]})
        wait_until(
            lambda: len(writer.call("GET", f"/feeds/{feed}/members")["members"]) == 2, "the writer has the removal"
        )
    writer.set_online(False)
    owner.add_members(feed, [newcomer])
    wait_until(
        lambda: [post["text"] for post in newcomer.read_timeline(feed)] == ["original text"],
        "the newcomer shows the text",
    )
    owner.kill()
    writer.call("PATCH", f"/posts/{post_id}", {"text": "edited text"})
    run_command("tangle", "export", network.directory / "export", "--feed", feed, "--data-dir", writer.data_directory)
    run_command("tangle", "import", network.directory / "export", "--data-dir", newcomer.data_directory)
    time.sleep(12)
    post = newcomer.call("GET", f"/posts/{post_id}")
    print(
        f"12 s after the import: state {post['state']}, text {post['text']!r}, is_current {newcomer.get_feed(feed)['is_current']}"
    )
    writer.set_online(True)
    elapsed_s = wait_until(
        lambda: newcomer.read_timeline(feed)[0]["text"] == "edited text", "the newcomer shows the edit"
    )
    print(f"the edit was shown {elapsed_s:.2f} s after the writer connected")
    require(
        bool(post["text"]),
        f"a shown post had the state {post['state']} and no text, expected the original or the edited text",
    )
    expected = "awaiting_key" if post["text"] == "original text" else None
    require(post.get("pending_edit") == expected, f"pending_edit is {post.get('pending_edit')}, expected {expected}")
    final_post = newcomer.call("GET", f"/posts/{post['id']}")
    require("pending_edit" not in final_post, "the edit is shown, and still pending")
