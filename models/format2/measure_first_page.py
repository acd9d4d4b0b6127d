"""Prints the bytes before the first page of generated, encrypted feeds, with sparse and with dense control parents.

The model's own policy signs the posts of the admins and of the page's authors. Every other member gets only its grant,
which the admins' lists keep. Sizes are computed from the fields, in a stream with back-references as in format 1.
The dense size is extrapolated: the mean size of each kind of post, times its count among all members.
"""

import argparse
import random
from collections import Counter
from dataclasses import dataclass, replace
from functools import cache
from statistics import mean
from typing import NamedTuple

from histories import FEED, Builder
from posts import CONTENT_KINDS, IDENTITY_KINDS, History, Post
from windows import collect_bundle

HASH_BYTES, SIGNATURE_BYTES, BACK_REFERENCE_BYTES = 32, 64, 2
BODY_BYTES, NAME_BYTES, ENVELOPE_BYTES, ANNOUNCEMENT_BYTES = 232, 200, 84, 250
# A page spans two epochs. docs/specification/encryption.md has a follower's download for one.
PAGE_EPOCH_BYTES = 2 * 1026
IDENTITY_BODY_BYTES = {"identity_merge": 64 + 5 * ENVELOPE_BYTES, "add_key": ENVELOPE_BYTES}
KEY_REPLACEMENT_RATE, REMOVAL_RATE = 3742 / 2000, 483 / 2000  # for each member and year
MAX_PAGE_POST_COUNT = 50
LINK_BYTES_PER_SECOND = 5e6 / 8


@dataclass(frozen=True)
class Workload:
    member_count: int = 2000
    years: int = 1
    admin_count: int = 10
    yearly_admin_turnover: int = 3
    seed: int = 0


class Event(NamedTuple):
    kind: str
    subject: str
    admin: str = "owner"


def generate_events(workload: Workload) -> tuple[list[Event], list[str]]:
    """Returns the membership events, and the authors of the newest posts, who are all different."""
    rng, names = random.Random(workload.seed), [f"member{index}" for index in range(workload.member_count - 1)]
    admins, writers = names[: workload.admin_count], names[workload.admin_count :]
    events = [Event(kind, name) for name in admins for kind in ("join", "promote")]
    events += [Event("join", name, rng.choice(admins)) for name in writers]
    member_years = workload.member_count * workload.years
    kinds = ["key"] * int(KEY_REPLACEMENT_RATE * member_years) + ["leave"] * int(REMOVAL_RATE * member_years)
    kinds += ["turnover"] * (workload.yearly_admin_turnover * workload.years)
    rng.shuffle(kinds)
    for index, kind in enumerate(kinds):
        if kind == "key":
            events.append(Event(kind, rng.choice(["owner", *admins, *writers])))
            continue
        name = writers.pop(rng.randrange(len(writers)))
        if kind == "turnover":
            events += [Event("dismiss", admins.pop(rng.randrange(workload.admin_count))), Event("promote", name)]
            admins.append(name)
        admin = rng.choice(admins)
        if kind == "leave":
            events.append(Event(kind, name, admin))
        writers.append(f"joiner{index}")
        events.append(Event("join", writers[-1], admin))
    return events, rng.sample(writers, MAX_PAGE_POST_COUNT)


class Feed:
    def __init__(self, workload: Workload) -> None:
        self.builder = builder = Builder({})
        events, authors = generate_events(workload)
        self.event_counts = Counter(event.kind for event in events)
        self.admins = {"owner", *(event.subject for event in events if event.kind == "promote")}
        self.signed_names = self.admins | set(authors)
        self.keys = {"owner": "owner.phone"}
        self.absence_ids: History = set()
        absence_index = len(events) - (len(events) - workload.member_count) * 3 // (52 * workload.years)
        self.missed_event_counts = Counter(event.kind for event in events[absence_index:])
        for index, event in enumerate(events):
            if index == absence_index:
                self.absence_ids = set(builder.replica.posts)
            self.apply_event(event)
        self.page = [builder.add_post("content", self.keys[name]) for name in authors]
        assert len(builder.replica.valid_ids) == len(builder.replica.posts), "the workload has an invalid post"

    def add_unrelated_post(self, kind: str, author: str, subjects: tuple[str, ...] = ()) -> None:
        """Adds a post that is in no page's past, so that only its ID matters."""
        builder, level = self.builder, "writer" if subjects else None
        proof = builder.authority.grants[FEED, author][-1].post.id
        builder.add_post(
            kind, self.keys[author], subjects=subjects, level=level, parents=(proof,), role_proof=proof, order=0
        )

    def apply_event(self, event: Event) -> None:
        builder, name, admin_key = self.builder, event.subject, self.keys[event.admin]
        if name not in self.signed_names:
            if event.kind in ("join", "leave"):  # A list keeps the ID of a revoke, like that of a grant.
                for _ in range(2 if event.kind == "join" else 1):
                    self.add_unrelated_post("grant", event.admin, (name,))
        elif event.kind == "join":
            builder.add_identity(name)
            key = self.keys[name] = f"{name}.phone"
            for device in ("tablet", "desktop"):
                builder.add_post("add_key", key, subjects=(f"{name}.{device}",), level="standard")
            builder.add_post("identity_merge", key)
            self.add_unrelated_post("grant", event.admin, ("dense grant",))
            builder.add_post("grant", admin_key, subjects=(name,), level="writer")
        elif event.kind == "promote":
            builder.add_grant(admin_key, name, "admin")
        elif event.kind == "dismiss":
            builder.add_removal(admin_key, name, operation=name)
            builder.add_post("control_merge", admin_key)
        else:
            self.replace_key(name)

    def replace_key(self, name: str) -> None:
        """Replaces the key that signs the person's posts, which is the worst case for the lists."""
        builder, old_key, new_key = self.builder, self.keys[name], f"{name}.key{len(self.builder.replica.posts)}"
        self.add_unrelated_post("content", name)
        builder.add_post("add_key", old_key, subjects=(new_key,), level="manage")
        builder.add_post("revoke_key", new_key, subjects=(old_key,))
        builder.add_post("identity_merge", new_key)
        builder.add_post("key_notice", new_key)
        self.keys[name] = new_key
        if builder.authority.grants[FEED, name][-1].post.level != "writer":
            builder.add_post("control_merge", new_key)

    def list_sizes(self, post_ids: History, has_identity_bodies: bool = False) -> list[tuple[Post, int]]:
        known: set[str] = set()

        def count_values(*values: str | None) -> int:
            byte_count = 0
            for value in filter(None, values):
                byte_count += BACK_REFERENCE_BYTES if value in known else 1 + HASH_BYTES
                known.add(value)
            return byte_count

        sizes = []
        for post in (post for post in self.builder.replica.posts.values() if post.id in post_ids):
            size = 14 + SIGNATURE_BYTES * (2 if post.kind == "add_key" else 1) + 5 * (post.version == 2)
            size += count_values(post.identity, post.key, post.key_proof, post.role_proof, *post.parents, *post.links)
            size += HASH_BYTES * (len(post.subjects) + len(post.kept) + (post.kind == "revoke")) + 36 * len(post.spans)
            if post.kind in CONTENT_KINDS:  # previous, skip, the epoch and the text
                size += 2 * HASH_BYTES + BACK_REFERENCE_BYTES + BODY_BYTES
            elif post.kind in IDENTITY_BODY_BYTES:
                size += IDENTITY_BODY_BYTES[post.kind] if has_identity_bodies else HASH_BYTES
            known.add(post.id)
            sizes.append((post, size))
        return sizes

    def count_sparse_bytes(self, post_count: int, is_returning: bool = False, has_identity_bodies: bool = False) -> int:
        post_ids = collect_bundle(self.builder.replica, self.page[:post_count]).post_ids
        sizes = self.list_sizes(post_ids - self.absence_ids if is_returning else post_ids, has_identity_bodies)
        return sum(size for _, size in sizes) + post_count * NAME_BYTES + PAGE_EPOCH_BYTES

    def count_control_bytes(self, is_returning: bool = False) -> int:
        """Returns the size of all control posts and logs, without lists, announcements and identity bodies."""
        sizes = [
            (post, size - HASH_BYTES * len(post.kept))
            for post, size in self.list_sizes(self.builder.replica.valid_ids)
            if post.kind in IDENTITY_KINDS or self.signed_names.issuperset(post.subjects)
        ]
        event_counts = self.missed_event_counts if is_returning else self.event_counts
        joins, keys, removals = (event_counts[kind] for kind in ("join", "key", "leave"))
        counts = {"identity_root": joins, "add_key": 4 * joins + keys, "identity_merge": joins + keys}
        counts |= {"revoke_key": keys, "key_notice": keys, "grant": joins + removals}  # A revoke is as large.
        return int(
            sum(count * mean(size for post, size in sizes if post.kind == kind) for kind, count in counts.items())
        )

    def count_dense_bytes(self, post_count: int, is_returning: bool = False) -> int:
        page_bytes = post_count * (BODY_BYTES + NAME_BYTES + 2 * HASH_BYTES + SIGNATURE_BYTES) + PAGE_EPOCH_BYTES
        return page_bytes + self.count_control_bytes(is_returning)


def format_size(byte_count: float) -> str:
    return f"{byte_count / 1e6:.2f} MB, {byte_count / LINK_BYTES_PER_SECOND:.1f} s"


def print_table(seed: int) -> None:
    create_feed = cache(lambda workload: Feed(replace(workload, seed=seed)))
    large, small = Workload(), Workload(member_count=300)
    cases = [
        ("2,000 members, 1 year", [large], False),
        ("2,000 members, 1 year, no admin turnover", [replace(large, yearly_admin_turnover=0)], False),
        ("2,000 members, 5 years", [replace(large, years=5)], False),
        ("2,000 members, 10 years", [replace(large, years=10)], False),
        ("2,000 members, three weeks away", [large], True),
        ("30 feeds, three weeks away", [large, *[small] * 29], True),
        ("30 feeds, 1 year, a new device", [large, *[small] * 29], False),
        (
            "The same, with 3 admins in each small feed",
            [large, *[replace(small, admin_count=3, yearly_admin_turnover=1)] * 29],
            False,
        ),
    ]
    print(
        "| Case | Sparse, 20 posts | Sparse, 50 posts | With identity bodies, 20 | Dense, 20 posts | Dense, 50 posts |"
    )
    print("| --- " * 6 + "|")
    for title, workloads, is_returning in cases:
        rows = []
        for workload in dict.fromkeys(workloads):
            feed = create_feed(workload)
            row = [feed.count_sparse_bytes(count, is_returning) for count in (20, 50)]
            row.append(feed.count_sparse_bytes(20, is_returning, has_identity_bodies=True))
            row += [feed.count_dense_bytes(count, is_returning) for count in (20, 50)]
            rows += [row] * workloads.count(workload)
        print(f"| {title} | {' | '.join(format_size(sum(column)) for column in zip(*rows, strict=True))} |", flush=True)
    feeds = [create_feed(replace(large, years=5)), *[create_feed(replace(small, years=5))] * 29]
    control_bytes = sum(feed.count_control_bytes() for feed in feeds)
    epoch_bytes = ANNOUNCEMENT_BYTES * sum(feed.event_counts["key"] + feed.event_counts["leave"] for feed in feeds)
    print(f"\n30 feeds, 5 years: {control_bytes / 1e6:.0f} MB of control posts, {epoch_bytes / 1e6:.0f} MB of epochs")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0)
    print_table(parser.parse_args().seed)
