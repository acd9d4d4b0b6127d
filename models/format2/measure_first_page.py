"""Prints the bytes before the first page of a generated, encrypted feed of 2,000 members, for each evidence rule.

It generates every control post and identity post, and the last 1,024 content posts: no page has older ancestors.
Sizes are computed from the fields, in a stream with back-references like that of format 1.
"""

import argparse
import random
from dataclasses import dataclass
from typing import Any

from graph import Evidence, Graph
from parents import INITIAL_NOTICE_ALLOWANCE
from posts import CONTENT_KINDS, IDENTITY_KINDS, Post

FEED = "feed"
PAGE_POST_COUNT = 50
HASH_BYTES, SIGNATURE_BYTES, BACK_REFERENCE_BYTES = 32, 64, 2
BODY_BYTES, NAME_BYTES, ENVELOPE_BYTES = 232, 200, 80
YEARLY_KEY_REPLACEMENT_COUNT, YEARLY_REMOVAL_COUNT = 3742, 483
LINK_BYTES_PER_SECOND = 5e6 / 8


@dataclass(frozen=True)
class Workload:
    post_count: int = 1_000_000
    years: float = 1
    member_count: int = 2000
    max_content_ancestor_count: int = 128
    absence_weeks: int = 0  # If positive, the device holds all control posts and identity logs from before.
    flood_count: int = 0  # key_notice posts of one member
    has_key_links: bool = False  # A key_link precedes each key_notice.
    page_post_count: int = PAGE_POST_COUNT
    has_sparse_parents: bool = False  # A post cites only control posts about its author and the admins.


class Feed:
    def __init__(self, workload: Workload, seed: int) -> None:
        self.workload = workload
        self.member_heads: dict[str, str] = {}
        self.random = rng = random.Random(seed)
        self.graph = Graph(workload.max_content_ancestor_count)
        self.log_heads: dict[str, str] = {}
        self.keys: dict[str, tuple[str, str]] = {}
        self.role_proofs: dict[str, str] = {}
        self.control_head = FEED
        self.create_identity("member0")
        self.add_feed_post("feed_root", "member0", (), id=FEED)
        self.members = ["member0"]
        for _ in range(workload.member_count - 1):
            self.add_member()
        events = ["key"] * int(YEARLY_KEY_REPLACEMENT_COUNT * workload.years * workload.member_count / 2000)
        events += ["removal"] * int(YEARLY_REMOVAL_COUNT * workload.years * workload.member_count / 2000)
        rng.shuffle(events)
        self.held_ids: set[str] = set()
        for index, event in enumerate(events):
            if index == int(len(events) * (1 - workload.absence_weeks / 52 / workload.years)):
                self.held_ids = set(self.graph.posts)
            self.replace_key(rng.choice(self.members)) if event == "key" else self.replace_member()
        for _ in range(workload.flood_count):
            self.add_control_post("key_notice", self.members[-1])
        self.epoch = self.add_feed_post("merge", self.members[-1], (self.control_head,))
        self.content: list[Post] = []
        for index in range(workload.post_count - 1024, workload.post_count):
            is_first = index % (workload.max_content_ancestor_count + 1) == 0 or not self.content
            parent = self.control_head if is_first else self.content[-1].id
            fields: dict[str, Any] = {"previous": f"previous{index}", "references": (self.epoch.id,)}
            fields["skip"] = f"skip{index}" if index % 2 else None  # At an odd sequence it equals previous.
            self.content.append(self.add_feed_post("content", rng.choice(self.members), (parent,), **fields))

    def add_identity_post(self, kind: str, name: str) -> None:
        post_id = name if kind == "identity_root" else f"p{len(self.graph.posts)}"
        key, proof = self.keys.get(name, (f"{name}.recovery", name))
        subjects = (f"key of {post_id}",) if kind in ("add_key", "revoke_key") else ()
        parents = () if post_id == name else (self.log_heads[name],)
        self.graph.posts[post_id] = Post(post_id, kind, name, name, 1, parents, subjects, key=key, key_proof=proof)
        self.log_heads[name] = post_id
        if kind == "add_key":
            self.keys[name] = (f"key of {post_id}", post_id)

    def create_identity(self, name: str) -> None:
        for kind in ["identity_root", *["add_key"] * 4, "identity_merge"]:
            self.add_identity_post(kind, name)

    def add_feed_post(self, kind: str, author: str, parents: tuple[str, ...], **fields: Any) -> Post:
        linked: tuple[str, ...] = (author, *fields["subjects"]) if kind == "grant" else (author,)
        fields = {"id": f"p{len(self.graph.posts)}", "links": tuple(self.log_heads[name] for name in linked)} | fields
        fields |= {"key": self.keys[author][0], "key_proof": self.keys[author][1], "link_identities": linked}
        if self.workload.has_sparse_parents and parents:
            names = self.members[:11] if kind == "grant" else []
            parents = tuple(dict.fromkeys(self.member_heads.get(name, FEED) for name in [author, *names]))
        if kind in ("grant", "key_notice"):
            self.member_heads[linked[-1]] = fields["id"]
        post = Post(
            kind=kind,
            tangle=FEED,
            identity=author,
            version=2,
            parents=parents,
            role_proof=self.role_proofs.get(author, FEED),
            **fields,
        )
        self.graph.posts[post.id] = post
        return post

    def add_control_post(self, kind: str, author: str, **fields: Any) -> None:
        self.control_head = self.add_feed_post(kind, author, (self.control_head,), **fields).id

    def add_member(self) -> None:
        """The owner adds the first ten members, who are the admins and add and remove all others."""
        name = f"member{len(self.log_heads)}"
        self.create_identity(name)
        admin = self.random.choice(self.members[:11]) if len(self.members) > 10 else "member0"
        self.add_control_post("grant", admin, subjects=(name,))
        self.role_proofs[name] = self.control_head
        self.members.append(name)

    def replace_member(self) -> None:
        name = self.members.pop(self.random.randrange(11, len(self.members)))
        self.add_control_post(
            "revoke", self.random.choice(self.members[:11]), subjects=(name,), seen_heads=(f"head of {name}",)
        )
        self.add_member()

    def replace_key(self, name: str) -> None:
        for kind in ("revoke_key", "add_key", "identity_merge"):
            self.add_identity_post(kind, name)
        if self.workload.has_key_links:
            self.add_control_post("key_link", name)
        self.add_control_post("key_notice", name, seen_heads=(f"head after {self.log_heads[name]}",))

    def find_page_evidence(self) -> Evidence:
        evidence = Evidence()
        for post in [self.epoch, *self.content[-self.workload.page_post_count :]]:
            evidence.extend(self.graph.find_evidence(post))
            if self.workload.has_sparse_parents:  # The whole past, signed. It has every admin's notices.
                heads = (self.graph.posts[self.member_heads.get(name, FEED)] for name in self.members[:11])
                evidence.add_signed_posts(self.graph.get_history([post, *heads]))
        return evidence

    def count_bytes(self, evidence: Evidence, has_identity_bodies: bool = True) -> int:
        known: set[str] = set()
        sent_ids = evidence.skeletons - self.held_ids

        def count_values(*values: str | None) -> int:
            present = [value for value in values if value]
            byte_count = sum(BACK_REFERENCE_BYTES if value in known else 1 + HASH_BYTES for value in present)
            known.update(present)
            return byte_count

        total = self.workload.page_post_count * (BODY_BYTES + NAME_BYTES) + ENVELOPE_BYTES
        if self.workload.has_sparse_parents:  # An upper bound: some notice of its admin lists each grant as kept.
            total += HASH_BYTES * len(self.role_proofs)
        for post in (post for post in self.graph.posts.values() if post.id in sent_ids):
            total += 4 + count_values(post.identity, *post.parents, *post.subjects)
            if post.id not in evidence.details:
                total += HASH_BYTES
            else:
                total += 9 + count_values(post.key, post.key_proof, post.role_proof, post.previous, post.skip)
                total += count_values(*post.links, *post.references, *post.seen_heads)
                total += HASH_BYTES * (post.kind in CONTENT_KINDS) + 16 * (post.kind == "revoke")
                total += SIGNATURE_BYTES * ((post.id in evidence.signatures) + (post.kind == "add_key"))
                if not has_identity_bodies:
                    total += HASH_BYTES * (post.kind in ("identity_merge", "add_key"))
                elif post.kind in IDENTITY_KINDS:  # An identity epoch has up to five envelopes, and an add_key one.
                    total += {"identity_merge": 64 + 5 * ENVELOPE_BYTES, "add_key": ENVELOPE_BYTES}.get(post.kind, 0)
            known.add(post.id)
        return total


def measure_workload(workload: Workload, seed: int = 0) -> dict[str, int]:
    feed = Feed(workload, seed)
    chosen, without_rule_4 = feed.find_page_evidence(), Evidence()
    without_rule_4.add_signed_posts(
        chosen.skeletons | {i for i, post in feed.graph.posts.items() if post.tangle != FEED}
    )
    return {
        "without_rule_4": feed.count_bytes(without_rule_4),
        "whole_headers": feed.count_bytes(Evidence(chosen.skeletons, chosen.skeletons, chosen.signatures)),
        "skeletons": feed.count_bytes(chosen),
        "detached_identity_bodies": feed.count_bytes(chosen, has_identity_bodies=False),
    }


WORKLOADS = {
    "1 million posts, 1 year": Workload(),
    "10 million posts, 1 year": Workload(post_count=10_000_000),
    "5 million posts, 5 years": Workload(post_count=5_000_000, years=5),
    "10 million posts, 10 years": Workload(post_count=10_000_000, years=10),
    "1 million posts, 1 year, 512 content ancestors": Workload(max_content_ancestor_count=512),
    "1 million posts, 1 year, no content ancestors": Workload(max_content_ancestor_count=0),
    "1 million posts, 1 year, a flood of 100,000 notices": Workload(flood_count=100_000),
    "1 million posts, 1 year, a flood within the allowance": Workload(flood_count=INITIAL_NOTICE_ALLOWANCE + 365),
    "300 members, 1 year": Workload(post_count=157_000, member_count=300),
    "300 members, 5 years": Workload(post_count=785_000, years=5, member_count=300),
    "1 million posts, 1 year, three weeks away": Workload(absence_weeks=3),
    "300 members, 1 year, three weeks away": Workload(post_count=157_000, member_count=300, absence_weeks=3),
    "1 million posts, 1 year, key links": Workload(has_key_links=True),
    "10 million posts, 10 years, key links": Workload(years=10, has_key_links=True),
    "10 million posts, 10 years, 20 posts": Workload(years=10, page_post_count=20),
    "1 million posts, 1 year, 20 posts": Workload(page_post_count=20),
    "300 members, 1 year, 20 posts": Workload(member_count=300, page_post_count=20),
    "Sparse parents, 300 members, 1 year, 15 posts": Workload(
        member_count=300, has_sparse_parents=True, page_post_count=15
    ),
    "Sparse parents, 1 year": Workload(has_sparse_parents=True),
    "Sparse parents, 10 years": Workload(years=10, has_sparse_parents=True),
    "Sparse parents, 1 year, 20 posts": Workload(has_sparse_parents=True, page_post_count=20),
    "Sparse parents, 300 members, 1 year": Workload(member_count=300, has_sparse_parents=True),
    "Sparse parents, 300 members, 1 year, 20 posts": Workload(
        member_count=300, has_sparse_parents=True, page_post_count=20
    ),
}

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0)
    page_seed = parser.parse_args().seed
    print("| Feed | Without rule 4 | Rule 4, whole headers | With skeletons | And without identity bodies |")
    print("| --- " * 5 + "|")
    for title, parameters in WORKLOADS.items():
        sizes = measure_workload(parameters, page_seed).values()
        cells = (f"{size / 1e6:.2f} MB, {size / LINK_BYTES_PER_SECOND:.1f} s" for size in sizes)
        print(f"| {title} | {' | '.join(cells)} |", flush=True)
