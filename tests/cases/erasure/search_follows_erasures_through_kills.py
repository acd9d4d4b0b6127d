"""Search finds exactly the present texts on two indexed devices that are killed during erasures.

Steps: an owner publishes 12,000 posts, which both devices index. In each round the owner deletes, hides, edits and
restores some, while a relay is down. Both devices are killed at random times during that, or while they index again.
Expected: after each round, each device finds the readable posts of a topic, and no erased or replaced text.
--rounds N runs N rounds.
"""

import contextlib
import http.client
import random
import sys
import threading
import time

from harness import ApiError, Device, Network, require, wait_for_convergence, wait_until

ROUND_COUNT = int(sys.argv[sys.argv.index("--rounds") + 1]) if "--rounds" in sys.argv else 3
POST_COUNT, TOPIC_COUNT, CHANGE_COUNT = 12_000, 100, 20


def search_ids(device: Device, query: str) -> list[str]:
    ids, cursor = [], ""
    while cursor is not None:
        page = device.call("GET", f"/search?q={query}&limit=50" + (cursor and f"&after={cursor}"))
        require(page["is_complete"], f"the search for {query} is incomplete")
        ids, cursor = ids + [post["id"] for post in page["posts"]], page["next"]
    return sorted(ids)


def has_index(device: Device) -> bool:
    with contextlib.suppress(FileNotFoundError):
        return b"search/2/" in (device.data_directory / "store/unsynced").read_bytes()
    return False


def restart_device(device: Device, delay_s: float) -> None:
    time.sleep(delay_s)
    device.kill()
    device.start()


def call_until_answered(device: Device, method: str, path: str, body: object = None) -> None:
    """Repeats a call that a restart has interrupted. All changes of this case are idempotent."""

    def is_answered() -> bool:
        try:
            device.call(method, path, body)
        except (OSError, http.client.HTTPException):
            return False
        except ApiError as error:
            # A restarted daemon has a new token, which `start` reads a moment later.
            require(error.status == 401, f"{method} {path} failed: {error}")
            return False
        return True

    wait_until(is_answered, f"setup: {method} {path} is answered", 30)


def change_post(owner: Device, post: dict[str, str], generator: random.Random) -> None:
    """Applies one change that is valid in the state of post, and records it there."""
    path, actions = f"/posts/{post['id']}", {"deleted": ["restore"], "hidden": ["show"]}
    action = generator.choice(actions.get(post["state"], ["delete", "hide", "edit"]))
    if action == "edit":
        post["text"] = f"topic{generator.randrange(2)}x edited{generator.getrandbits(64):x}x"
        call_until_answered(owner, "PATCH", path, {"text": post["text"]})
    elif action in ("hide", "show"):
        call_until_answered(owner, "PUT", f"{path}/visibility", {"is_hidden": action == "hide"})
    else:
        call_until_answered(owner, *(("DELETE", path) if action == "delete" else ("POST", f"{path}/restorations")))
    post["state"] = {"delete": "deleted", "hide": "hidden"}.get(action, "readable")


def main() -> None:
    generator = random.Random(1)
    with Network(3) as network:
        owner, reader = network.create_person("Owner"), network.create_person("Reader")
        feed, posts = owner.create_feed("Garden"), []
        owner.add_members(feed, [reader], "reader")
        for start in range(0, POST_COUNT, 1000):
            texts = [f"topic{index % TOPIC_COUNT}x original{index}x" for index in range(start, start + 1000)]
            response = owner.call("POST", f"/feeds/{feed}/posts/batch", {"posts": [{"text": text} for text in texts]})
            posts += [{"id": response["ids"][i], "text": text, "state": "readable"} for i, text in enumerate(texts)]
        wait_until(lambda: owner.get_status()["unsaved_count"] == 0, "setup: the posts are saved", 60)
        wait_until(lambda: has_index(owner) and has_index(reader), "setup: both devices have an index", 60)

        for round_index in range(ROUND_COUNT):
            relay, changed_posts = generator.choice(network.relays), posts[:: 3 * TOPIC_COUNT]
            changed_posts = generator.sample(changed_posts, CHANGE_COUNT)
            queries = ["topic0x", "topic1x", *(post["text"].split()[1] for post in changed_posts)]
            relay.kill()
            # An index segment is built again 2 s after a change.
            delays = [generator.choice([0, 0, 2]) + generator.uniform(0.01, 0.2) for _ in range(2)]
            threads = [threading.Thread(target=restart_device, args=pair) for pair in zip([owner, reader], delays)]
            for thread in threads:
                thread.start()
            for post in changed_posts:
                change_post(owner, post, generator)
            for thread in threads:
                thread.join()
            relay.start()
            wait_until(lambda: owner.get_status()["unsaved_count"] == 0, "setup: the changes are saved", 30)
            wait_for_convergence(feed, [owner, reader], 30)
            wait_until(lambda: reader.get_feed(feed)["missing_count"] == 0, "setup: the reader has all texts", 30)
            for query in queries:
                expected = sorted(post["id"] for post in posts if post["state"] == "readable" and query in post["text"])
                for name, device in ("owner", owner), ("reader", reader):
                    ids = search_ids(device, query)
                    require(ids == expected, f"round {round_index}: the {name} finds {len(ids)} of {len(expected)}")


if __name__ == "__main__":
    main()
