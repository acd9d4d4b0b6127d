# Requires: TANGLE_PREVIOUS_BINARY
"""Two members write privately by the command line, beside relays and devices of the previous release.

Steps: the relays, another member and the recipient's phone run the previous release. The sender writes and asks to
follow. The recipient accepts both without a daemon, and later blocks the sender. The old member gets a request too.
Expected: the old phone has the conversation as an ordinary feed. The block ends it and the following. The old member
has the same posts, and sees its request after the upgrade. No relay has a text.
"""

from contextlib import ExitStack

from harness import Device, Network, require, wait_for_convergence, wait_until
from releases import use_previous_release

from community import has_text_on_relays, run_tangle


def list_texts(device: Device, feed: str) -> list[str]:
    is_followed = any(entry["id"] == feed for entry in device.call("GET", "/feeds")["feeds"])
    return [post["text"] for post in device.read_timeline(feed)] if is_followed else []


def list_requests(device: Device) -> dict[str, str]:
    return {request["kind"]: request["id"] for request in run_tangle(device, "requests")["requests"]}


def main() -> None:
    with ExitStack() as stack:
        with use_previous_release():
            network = stack.enter_context(Network(3))
            member, laptop = network.create_person("Member"), network.create_person("吴林")
            phone = network.link_device(laptop)
        laptop.kill()
        laptop.start()
        sender = network.create_person("Zhao")
        feed = sender.create_feed("Garden")
        sender.add_members(feed, [member, laptop])
        personal_feed = laptop.get_status()["personal_feed"]
        laptop.publish_post(personal_feed, "diary", wait_saved=True)
        laptop.kill()

        conversation = run_tangle(sender, "message", "吴林", "借一下梯子")["id"]
        require(run_tangle(sender, "follow", "吴林")["id"] == personal_feed, "the sender follows another feed")
        run_tangle(sender, "message", "Member")
        wait_until(lambda: len(list_requests(laptop)) == 2, "the recipient has both requests")
        run_tangle(laptop, "requests", "--accept", list_requests(laptop)["follow"])
        require(run_tangle(laptop, "message", "Zhao", "好的")["id"] == conversation, "the answer has another feed")
        require(list_requests(laptop) == {}, "an answered request stays")
        for device in sender, phone:
            wait_until(lambda d=device: list_texts(d, conversation) == ["借一下梯子", "好的"], "both texts arrive")
        wait_until(lambda: list_texts(sender, personal_feed) == ["diary"], "the follower reads the personal feed")
        names = sender.get_feed(conversation)["name"], phone.get_feed(conversation)["name"]
        require(names == ("吴林", "✉ Zhao, 吴林"), f"the conversation is named {names}")

        require([person["name"] for person in run_tangle(laptop, "block", "Zhao")["people"]] == ["Zhao"], "no block")
        wait_until(lambda: sender.get_feed(personal_feed)["is_removed"], "the block ends the following")
        wait_until(lambda: list_texts(phone, conversation) == [], "the block ends the conversation on the phone")
        run_tangle(sender, "message", "吴林", "还在吗")
        wait_for_convergence(feed, [sender, member, phone])
        require(list_requests(laptop) == {}, "a blocked person's request is listed")
        member.kill()
        require(list(list_requests(member)) == ["conversation"], "the upgraded member lacks its request")
        require(not has_text_on_relays(network, "借一下梯子"), "a relay has the text")


if __name__ == "__main__":
    main()
