"""An alternative to the evidence rule: a verdict needs the whole past, and a post cites only what concerns its author.

The posts have version 1, so that the model applies the whole-past rule. Only R3 and R4 differ from format 1.
"""

from typing import Any
from unittest import TestCase

from authority import Authority
from graph import Evidence
from histories import FEED, OWNER_KEY, Builder
from posts import ADMIN, Post, Verdict
from test_verdicts import SEEDS


class KeptGrantAuthority(Authority):
    """A revocation lists the grants that it keeps in `references`, so they need not be its ancestors."""

    def has_seen_grant(self, revocation: Post, grant: Post) -> bool:
        history = self.graph.get_history([revocation])
        return grant.id in history or any(grant.id in self.graph.posts[other].references for other in history)


def create_builder(roles: dict[str, str], seed: int = 0) -> Builder:
    builder = Builder({}, seed, version=1)
    replica = builder.replica
    replica.authority = KeptGrantAuthority(replica.graph, replica.is_valid)
    for post in replica.posts.values():
        replica.authority.index_post(post)
    for name, role in roles.items():
        add_identity(builder, name)
        add_sparse_post(builder, "grant", OWNER_KEY, subjects=(name,), level=role)
    return builder


def add_identity(builder: Builder, name: str) -> None:
    builder.identities.append(name)
    builder.add_post("identity_root", f"{name}.recovery", id=name)
    builder.add_post("add_key", f"{name}.recovery", subjects=(f"{name}.phone",), level="manage")
    builder.add_post("add_key", f"{name}.phone", subjects=(f"{name}.laptop",), level="standard")


def add_sparse_post(builder: Builder, kind: str, key: str, **fields: Any) -> Post:
    """Cites the control posts about the author, the subjects, and everyone who has ever been an admin."""
    replica, author = builder.replica, key.split(".")[0]
    grants = [grant for (tangle, _), entries in replica.authority.grants.items() if tangle == FEED for grant in entries]
    grants = [grant for grant in grants if replica.is_valid(grant.post)]
    names = {author, *fields.get("subjects", ()), *(grant.subject for grant in grants if grant.rank >= ADMIN)}
    parents = tuple(
        post.id
        for post in replica.list_valid_posts(FEED)
        if post.id == FEED or not names.isdisjoint([post.identity] if post.kind == "key_notice" else post.subjects)
    )
    if kind in ("revoke", "key_notice"):
        fields["references"] = tuple(grant.post.id for grant in grants)
    return builder.add_post(kind, key, parents=parents, **fields)


class SparseParentTest(TestCase):
    def test_whole_past_excludes_other_writers(self) -> None:
        builder = create_builder({"bo": "admin"})
        replica = builder.replica
        for name in ("chen", "dai", "en"):
            add_identity(builder, name)
            add_sparse_post(builder, "grant", "bo.laptop", subjects=(name,), level="writer")
        for name in ("dai", "bo"):
            builder.add_post("revoke_key", f"{name}.phone", subjects=(f"{name}.laptop",))
            add_sparse_post(builder, "key_notice", f"{name}.phone")
        add_sparse_post(builder, "revoke", "bo.phone", subjects=("en",))
        post = add_sparse_post(builder, "content", "chen.phone")
        history = set(replica.graph.get_history([post]))
        self.assertEqual({replica.posts[other].identity for other in history}, {"owner", "bo", "chen"})
        for missing in ["", *history - {post.id}]:
            remaining = history - {missing}
            partial = replica.copy_subset(Evidence(remaining, remaining, remaining))
            partial.authority.__class__ = KeptGrantAuthority
            self.assertEqual(partial.get_verdict(post), Verdict.HELD if missing else Verdict.VALID, missing)
        for key in ("dai.laptop", "en.phone"):
            self.assertEqual(replica.get_verdict(add_sparse_post(builder, "content", key)), Verdict.REJECTED)

    def test_recovery_property(self) -> None:
        for seed in SEEDS:
            builder = create_builder({f"member{index}": "admin" if index < 3 else "writer" for index in range(6)}, seed)
            replica, rng = builder.replica, builder.random
            for _ in range(50):
                builder.add_random_post(rng.choice(builder.keys), fault_rate=0)
            old_keys = list(builder.keys)
            for name in ("owner", "member5"):
                keys = tuple(key for key in old_keys if key.startswith(f"{name}."))
                builder.add_post("revoke_key", f"{name}.recovery", subjects=keys)
                builder.add_post("add_key", f"{name}.recovery", subjects=(f"{name}.new",), level="manage")
            add_sparse_post(builder, "key_notice", "owner.new")
            for name in builder.identities[1:]:
                add_sparse_post(builder, "revoke", "owner.new", subjects=(name,))
            add_sparse_post(builder, "grant", "owner.new", subjects=("member5",), level="writer")
            for _ in range(60):
                builder.add_random_post(rng.choice(old_keys), fault_rate=0)
            for key in builder.keys:
                for post in (add_sparse_post(builder, "content", key), builder.add_post("content", key)):
                    self.assertEqual(replica.is_valid(post), key.endswith(".new"), (seed, key))
