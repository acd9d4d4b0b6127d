# Requires: TANGLE_PREVIOUS_BINARY
"""Reactions, pins, a new name and a Chinese recovery phrase by the command line, beside the previous release.

Steps: the relays and a member run the previous release. The owner, whose phrase is in Chinese, reacts, pins and renames,
and is then recovered from that phrase without spaces.
Expected: the old member has the same posts, one message and the first name. After its upgrade it finds the feed by the new
name and shows all, as the recovered device does. No relay has the name or the description.
"""

import json
from contextlib import ExitStack

from harness import Device, Network, require, run_command, wait_for_convergence, wait_until
from releases import use_previous_release

from community import has_text_on_relays, run_tangle


def describe_feed(device: Device) -> list:
    feed = run_tangle(device, "feed", "show", "三号楼")
    post = run_tangle(device, "log", feed["id"])["posts"][0]
    return [
        feed["description"],
        feed["pinned_posts"],
        [(entry["emoji"], entry["count"]) for entry in post["reactions"]],
    ]


def main() -> None:
    with ExitStack() as stack:
        with use_previous_release():
            network = stack.enter_context(Network(3))
            member = network.create_person("Member")
        arguments = ["init", "--json", "--network", network.ticket, "--data-dir"]
        directory = network.directory / "owner"
        created = json.loads(run_command("tangle", *arguments, directory, "--name", "赵敏", "--phrase-language", "zh"))
        phrase = created["recovery_phrase"].replace(" ", "")
        require(len(phrase) == 24 and not any(character.isascii() for character in phrase), f"the phrase is {phrase}")
        owner = Device(directory, created)
        network.devices.append(owner)
        owner.start()
        feed = owner.create_feed("Garden")
        owner.add_members(feed, [member])
        post = member.publish_post(feed, "停水通知", wait_saved=True)
        wait_for_convergence(feed, [owner, member])
        for emoji, *options in ["👍"], ["🎉"], ["🎉", "--undo"]:
            run_tangle(owner, "react", post[:8], emoji, *options)
        run_tangle(owner, "pin", post[:8])
        run_tangle(owner, "feed", "edit", "Garden", "--name", "三号楼", "--description", "不发广告")
        wait_for_convergence(feed, [owner, member])
        state = member.get_feed(feed)
        require(
            (state["name"], state["post_count"], state["missing_count"]) == ("Garden", 1, 0),
            f"the old member has {state}",
        )
        require(not any(has_text_on_relays(network, text) for text in ("三号楼", "不发广告")), "a relay has a text")

        expected = ["不发广告", [post], [("👍", 1)]]
        member.kill()
        require(describe_feed(member) == expected, f"the upgraded member has {describe_feed(member)}")
        wait_until(lambda: owner.get_status()["unsaved_count"] == 0, "the owner's posts are saved")
        directory = network.directory / "recovered"
        recovered = json.loads(run_command("tangle", *arguments, directory, "--recover", stdin=phrase))
        require(recovered["identity"] == created["identity"], "the phrase gives another identity")
        device = Device(directory, recovered)
        require(describe_feed(device) == expected, f"the recovered device has {describe_feed(device)}")
        require(
            "[👍 1]" in run_command("tangle", "log", "三号楼", "--data-dir", directory), "the log lacks the reaction"
        )


if __name__ == "__main__":
    main()
