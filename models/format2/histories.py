"""Builds histories: honest posts by default, and random adversarial ones."""

import random
from dataclasses import replace
from typing import Any

from posts import CONTENT_KINDS, IDENTITY_KINDS, ROOT_KINDS, Post
from replica import Replica
from timeline import CHANGE_TYPES, MAX_TIME, compute_next_order, get_order

FEED = "feed"
OWNER_KEY = "owner.phone"
RANDOM_CONTENT_ANCESTOR_LIMIT = 6  # Low enough for a short history to reach it.


class Builder:
    """A key is named IDENTITY.DEVICE. Each field of a post defaults to what an honest, current device would sign."""

    def __init__(self, roles: dict[str, str], seed: int = 0, version: int = 2) -> None:
        self.random = random.Random(seed)
        self.version = version
        self.replica = Replica(RANDOM_CONTENT_ANCESTOR_LIMIT)
        self.identities = ["owner", *roles]
        self.keys: list[str] = []
        self.chains: dict[str, list[str]] = {}
        for name in self.identities:
            self.add_post("identity_root", f"{name}.recovery", id=name, version=1)
            self.add_post("add_key", f"{name}.recovery", subjects=(f"{name}.phone",), level="manage", version=1)
            self.add_post("add_key", f"{name}.phone", subjects=(f"{name}.laptop",), level="standard", version=1)
        self.add_post("feed_root", OWNER_KEY, id=FEED)
        for name, role in roles.items():
            self.add_post("grant", OWNER_KEY, subjects=(name,), level=role)

    def list_heads(self, tangle: str, version: int | None = None) -> tuple[str, ...]:
        """Returns the heads of an identity log, of a feed's format 1, or of the clean control posts of format 2."""
        posts = self.replica.list_valid_posts(tangle)
        if tangle == FEED:
            posts = [post for post in posts if post.version == (version or self.version) or post.id == FEED]
            posts = [p for p in posts if p.version == 1 or (p.kind not in CONTENT_KINDS and self.replica.is_clean(p))]
        parent_ids = {parent for post in posts for parent in post.parents}
        return tuple(post.id for post in posts if post.id not in parent_ids)

    def select_proof(self, tangle: str, subject: str, post: Post) -> str:
        authority = self.replica.authority
        past = self.replica.graph.get_history(edge for edge in self.replica.graph.list_edges(post) if edge)
        grants = authority.list_live_grants(tangle, subject, past) or authority.list_grants(tangle, subject, past)
        best = max(reversed(grants), key=lambda grant: (grant.rank, grant.post.identity == "owner"), default=None)
        return best.post.id if best else tangle

    def add_post(self, kind: str, key: str, has_signature: bool = True, **fields: Any) -> Post:
        posts, identity = self.replica.posts, key.split(".")[0]
        tangle = identity if kind in IDENTITY_KINDS else FEED
        clock_ms = 1_800_000_000_000 + 1000 * len(posts)
        defaults: dict[str, Any] = {"id": f"p{len(posts)}", "version": self.version, "timestamp": clock_ms}
        fields = defaults | fields
        if kind not in ROOT_KINDS and "parents" not in fields:
            fields["parents"] = self.list_heads(tangle, fields["version"])
        if tangle == FEED and "links" not in fields:
            linked = [identity, *(fields["subjects"] if kind == "grant" else ())]
            fields["links"] = tuple(head for name in dict.fromkeys(linked) for head in self.list_heads(name))
        if fields["version"] == 2:
            seen = max((post.order for post in self.replica.list_valid_posts(tangle)), default=(0, 0))
            fields.setdefault("order", compute_next_order(seen, fields["timestamp"]))
            if "link_identities" not in fields:
                fields["link_identities"] = tuple(posts[link].tangle for link in fields.get("links", ()))
            if kind in CONTENT_KINDS:
                chain = self.chains.setdefault(key, [])
                chain.append(fields["id"])
                ids = [None, *chain]
                fields |= {"sequence": len(chain), "previous": ids[-2], "skip": ids[len(chain) & (len(chain) - 1)]}
            if kind in ("revoke", "key_notice"):
                names = fields.get("subjects", (identity,))
                heads = (chain[-1] for name, chain in self.chains.items() if chain and name.split(".")[0] in names)
                fields.setdefault("seen_heads", tuple(heads))
        post = Post(kind=kind, tangle=tangle, identity=identity, key=key, **fields)
        if kind != "identity_root":
            post = replace(post, key_proof=post.key_proof or self.select_proof(identity, key, post))
        if kind not in IDENTITY_KINDS | ROOT_KINDS:
            post = replace(post, role_proof=post.role_proof or self.select_proof(FEED, identity, post))
        self.replica.add_post(post, has_signature)
        if self.replica.is_valid(post) and kind == "add_key":
            self.keys += post.subjects
        return post

    def add_change(self, key: str, change: str, target: Post, **fields: Any) -> Post:
        earlier = tuple(post.id for post in self.replica.posts.values() if post.target == target.id)
        fields = {"references": earlier, "target_order": get_order(target)} | fields
        return self.add_post("merge", key, change=change, target=target.id, **fields)

    def sample_posts(self, tangle: str, is_content: bool = False) -> tuple[str, ...]:
        """Returns heads, recent posts or old posts. A few of them are rejected or held."""
        draw = self.random.random()
        if draw < 0.35 and not is_content:
            return self.list_heads(tangle)
        posts = [
            p for p in self.replica.posts.values() if p.tangle == tangle and (p.kind in CONTENT_KINDS) == is_content
        ]
        posts = [post for post in posts if self.replica.is_valid(post) or self.random.random() < 0.15]
        candidates = posts[-5:] if draw < 0.85 else posts
        return tuple(post.id for post in self.random.sample(candidates, min(2, len(candidates))))

    def add_random_post(self, key: str, fault_rate: float = 0.02) -> Post:
        """fault_rate is the probability of each of a withheld signature, a false link and a forbidden parent."""
        rng, identity = self.random, key.split(".")[0]
        weights = {
            "content": 30,
            "merge": 12,
            "grant": 20,
            "revoke": 12,
            "key_notice": 6,
            "add_key": 6,
            "revoke_key": 5,
        }
        kind = rng.choices(list(weights), list(weights.values()))[0]
        fields: dict[str, Any] = {"has_signature": rng.random() >= fault_rate}
        if kind in IDENTITY_KINDS:
            fields["parents"] = self.sample_posts(identity)
            if rng.random() < fault_rate:
                fields["parents"] += self.sample_posts(rng.choice(self.identities))
            if kind == "revoke_key":
                revoked = rng.choice([other for other in self.keys if other.startswith(f"{identity}.")])
                return self.add_post(kind, key, subjects=(revoked,), **fields)
            level = rng.choice(["app", "standard", "manage"])
            fields["subjects"] = (f"{identity}.key{len(self.replica.posts)}",)
            return self.add_post(kind, key, level=level, scope=(FEED,) if level == "app" else (), **fields)
        fields["parents"] = self.sample_posts(FEED)
        if kind in CONTENT_KINDS or rng.random() < fault_rate:
            fields["parents"] += self.sample_posts(FEED, is_content=True)
        names = dict.fromkeys([identity, rng.choice(self.identities) if rng.random() < 0.3 else identity])
        fields["links"] = tuple(link for name in names for link in self.sample_posts(name))
        if rng.random() < fault_rate:
            fields["link_identities"] = tuple(rng.choice(self.identities) for _ in fields["links"])
        if rng.random() < 0.1:
            fields["order"] = (rng.choice([0, 1, 2**70]), rng.choice([0, MAX_TIME]))
        if kind in ("grant", "revoke"):
            fields["subjects"] = tuple(rng.sample(self.identities[1:], rng.choice([1, 1, 2])))
            levels = ["admin", "admin", "writer"] if kind == "grant" else [None, None, None, "writer"]
            fields["level"] = rng.choice([*levels, "reader"])
            fields["operation"] = rng.choice([None, "first", "second"]) if kind == "revoke" else None
        targets = [post for post in self.replica.list_valid_posts(FEED) if post.kind == "content"]
        if kind == "merge" and targets:
            own_targets = [post for post in targets if post.identity == identity]
            change = rng.choice([change for types in CHANGE_TYPES.values() for change in types])
            return self.add_change(key, change, rng.choice(own_targets[:2] + targets[:1]), **fields)
        return self.add_post(kind, key, **fields)


def generate_history(seed: int, post_count: int = 130, fault_rate: float = 0.02) -> Builder:
    roles = {f"member{index}": "admin" if index < 3 else "writer" for index in range(7)}
    builder = Builder(roles, seed)
    while len(builder.replica.posts) < post_count:
        is_recovery = builder.random.random() < 0.05
        key = (
            f"{builder.random.choice(builder.identities)}.recovery"
            if is_recovery
            else builder.random.choice(builder.keys)
        )
        builder.add_random_post(key, fault_rate)
    return builder
