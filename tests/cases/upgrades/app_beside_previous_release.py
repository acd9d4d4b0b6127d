# Requires: TANGLE_PREVIOUS_BINARY
"""An app with its own key connects by the command line, through relays of the previous release.

Steps: the relays and a member run the previous release. An app asks for one of two feeds, posts typed data while the
approving device is off, and is revoked.
Expected: the app has only that feed, and can neither moderate nor post after its revocation. The member has the same
posts, and shows the typed one as unsupported. After its upgrade it shows the data, the text and the app's name.
"""

import json
import subprocess
from contextlib import ExitStack

from harness import Device, Network, find_binary, require, run_command, wait_for_convergence, wait_until
from releases import use_previous_release


def connect_app(network: Network, approver: Device) -> Device:
    directory = network.directory / "rota"
    command = [find_binary("tangle"), "app", "request", "值班表", "--network", network.ticket, "--json"]
    with subprocess.Popen([*command, "--timeout-s", "30", "--data-dir", directory], stdout=subprocess.PIPE) as process:
        request = json.loads(process.stdout.readline())
        description = approver.call("POST", "/app-requests", {"ticket": request["ticket"]})
        require((description["name"], description["code"]) == ("值班表", request["code"]), f"it is {description}")
        # Without a daemon, the command stays until the app has its key and the relays have the feed's keys.
        approver.kill()
        run_command(
            "tangle", "app", "approve", request["ticket"], "--feed", "Garden", "--data-dir", approver.data_directory
        )
        network.devices.append(Device(directory, json.loads(process.stdout.readline())))
    network.devices[-1].start()
    return network.devices[-1]


def list_posts(device: Device, feed: str) -> list[dict]:
    return device.call("GET", f"/feeds/{feed}/posts")["posts"]


def is_refused(device: Device, *arguments: str) -> bool:
    command = [find_binary("tangle"), *arguments, "--data-dir", device.data_directory]
    return subprocess.run(command, capture_output=True).returncode != 0


def main() -> None:
    with ExitStack() as stack:
        with use_previous_release():
            network = stack.enter_context(Network(3))
            member = network.create_person("Wu")
        owner = network.create_person("Zhao")
        feed, other_feed = owner.create_feed("Garden"), owner.create_feed("Family")
        owner.add_members(feed, [member])
        owner.publish_post(other_feed, "private", wait_saved=True)
        first_post = owner.publish_post(feed, "history", wait_saved=True)
        app = connect_app(network, owner)
        wait_until(lambda: [post["text"] for post in app.read_timeline(feed)] == ["history"], "the app reads the feed")
        require([entry["id"] for entry in app.call("GET", "/feeds")["feeds"]] == [feed], "the app has other feeds")
        require(is_refused(app, "hide", first_post) and is_refused(app, "delete", first_post), "the app moderates")
        app.follow_feed(other_feed)
        data_options = ["--type", "rota.shift", "--data", '{"day": 3}']
        run_command("tangle", "post", "Garden", "Wednesday", *data_options, "--wait", "--data-dir", app.data_directory)
        require(app.get_feed(other_feed)["post_count"] == 0, "the app has posts outside its scope")

        owner.start()
        member.publish_post(feed, "later", wait_saved=True)
        wait_for_convergence(feed, [owner, member, app])
        states = sorted(post["state"] for post in list_posts(member, feed))
        require(states == ["original", "original", "unsupported"], f"the previous release shows {states}")
        member.kill()
        member.start()
        post = next(post for post in list_posts(member, feed) if "type" in post)
        fields = post["text"], post["type"], post["data"], post["app_name"], post["author_name"]
        require(fields == ("Wednesday", "rota.shift", {"day": 3}, "值班表", "Zhao"), f"the typed post is {post}")
        output = run_command("tangle", "log", "Garden", "--data-dir", member.data_directory)
        require("[via 值班表]" in output, f"the log does not name the app: {output}")
        owner.call("DELETE", f"/posts/{post['id']}")
        wait_until(lambda: all("data" not in post for post in list_posts(app, feed)), "the deletion takes the data")

        run_command("tangle", "app", "revoke", "值班表", "--data-dir", owner.data_directory)
        wait_until(lambda: app.get_status()["is_revoked"], "the app knows of its revocation")
        require(app.is_publish_refused(feed), "the revoked app posts")


if __name__ == "__main__":
    main()
