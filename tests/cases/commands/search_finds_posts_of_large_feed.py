"""A search of a feed that is large enough for the index finds the same posts before and after the indexing.

Steps: a device publishes 12,000 posts of Chinese words, of which three have a phone number. It then deletes one of those.
Expected: each search finds the posts that have the number, the newest first. No file has the number in clear.
--posts N uses N posts, and prints the times of some searches.
"""

import itertools
import random
import statistics
import sys
import time
from urllib.parse import quote

from harness import Device, Network, require, wait_until

POST_COUNT = int(sys.argv[sys.argv.index("--posts") + 1]) if "--posts" in sys.argv else 12_000
BATCH_SIZE = 1000
NUMBER = "13800138000"


def create_words(generator: random.Random) -> list[str]:
    characters = [chr(0x4E00 + 5 * index) for index in range(3500)]
    weights = list(itertools.accumulate(1 / rank for rank in range(10, 3510)))
    lengths = generator.choices([1, 2, 2, 2, 3], k=50_000)
    return ["".join(generator.choices(characters, cum_weights=weights, k=length)) for length in lengths]


def publish_posts(device: Device, feed: str, words: list[str], generator: random.Random) -> list[str]:
    """Each post has about 200 bytes. Returns the IDs of those with the number, the newest first."""
    weights, ids = list(itertools.accumulate(1 / rank for rank in range(1, len(words) + 1))), []
    batch_count = POST_COUNT // BATCH_SIZE
    for batch in range(batch_count):
        posts = [{"text": "".join(generator.choices(words, cum_weights=weights, k=33))} for _ in range(BATCH_SIZE)]
        device.call("POST", f"/feeds/{feed}/posts/batch", {"posts": posts})
        if batch in (0, batch_count // 2, batch_count - 1):
            ids.insert(0, device.publish_post(feed, f"水管工电话\N{FULLWIDTH COLON}{NUMBER}"))
    return ids


def search_ids(device: Device, query: str) -> list[str]:
    results = device.call("GET", f"/search?q={quote(query)}")
    require(results["is_complete"], f"the search for {query} is incomplete")
    return [post["id"] for post in results["posts"]]


def print_time(device: Device, label: str, query: str, repeat_count: int = 9) -> None:
    times = []
    for _ in range(repeat_count):
        start = time.monotonic()
        count = len(search_ids(device, query))
        times.append((time.monotonic() - start) * 1000)
    print(
        f"{label}: {count} posts; first {times[0]:.1f}, median {statistics.median(times):.1f}, most {max(times):.1f} ms"
    )


def count_row_bytes(device: Device) -> int:
    return sum(path.stat().st_size for path in (device.data_directory / "store").glob("*.rows") if path.exists())


def main() -> None:
    generator = random.Random(1)
    words = create_words(generator)
    with Network(1) as network:
        device = network.start_device("--name", "Wu")
        feed = device.create_feed("Garden")
        ids = publish_posts(device, feed, words, generator)
        query = "电话:" + "".join(chr(ord("\N{FULLWIDTH DIGIT ZERO}") + int(digit)) for digit in NUMBER)
        if "--posts" in sys.argv:
            print(f"rows without the index: {count_row_bytes(device):,} bytes")
            print_time(device, "number, without the index", query, 1)
        require(search_ids(device, query) == ids, "the search without an index has other posts")
        store = device.data_directory / "store"
        wait_until(
            lambda: any(b"search/2/" in path.read_bytes() for path in store.glob("unsynced")),
            "the device has indexed some posts",
            60,
        )
        if "--posts" in sys.argv:
            start, contents = time.monotonic(), b""
            while contents != (contents := (store / "unsynced").read_bytes()):
                time.sleep(3)
            print(f"indexing took about {time.monotonic() - start - 3:.0f} s; rows: {count_row_bytes(device):,} bytes")
            queries = {"number": query, "common word": words[0], "rare word": words[40_000], "absent": "不存在的词"}
            queries |= {"one character": words[3][0], "two words": f"{words[300]} {words[2000]}"}
            for label, text in queries.items():
                print_time(device, label, text)
            device.kill()
            device.start()
            print_time(device, "number, after a kill", query)
        require(search_ids(device, query) == ids, "the search with an index has other posts")
        device.call("DELETE", f"/posts/{ids.pop()}")
        require(search_ids(device, query) == ids, "the search finds a deleted post")
        for path in store.glob("*.rows"):
            require(not path.exists() or NUMBER.encode() not in path.read_bytes(), f"{path.name} has the number")


if __name__ == "__main__":
    main()
