"""Builds histories: honest posts by default, and random adversarial ones."""

import random
from dataclasses import replace
from typing import Any

from authority import Grant
from cascades import get_dense_context
from citation import SeenList, View
from posts import CONTENT_KINDS, IDENTITY_KINDS, ROOT_KINDS, History, Post
from replica import Replica
from timeline import CHANGE_TYPES, MAX_ORDER, compute_next_order, list_changes

FEED = "feed"
OWNER_KEY = "owner.phone"
MAX_LIST_LENGTH = 4096
KIND_WEIGHTS = {"content": 25, "merge": 12, "grant": 22, "revoke": 14, "key_notice": 10, "add_key": 6, "revoke_key": 5}


class Builder:
    """A key is named IDENTITY.DEVICE. Each field of a post defaults to what an honest device would sign."""

    def __init__(self, roles: dict[str, str], seed: int = 0, version: int = 2) -> None:
        self.random = random.Random(seed)
        self.replica = Replica()
        self.authority = self.replica.authority
        self.feed = FEED
        self.max_list_length = MAX_LIST_LENGTH
        self.hidden_ids: History = set()  # posts that the default view lacks
        self.identities: list[str] = []
        self.keys: list[str] = []
        self.chains: dict[tuple[str, str], list[str]] = {}
        for name in ("owner", *roles):
            self.add_identity(name)
        self.add_post("feed_root", OWNER_KEY, id=FEED, version=version)
        for name, role in roles.items():
            self.add_grant(OWNER_KEY, name, role)

    def get_view(self, held: History | None = None) -> View:
        default = self.replica.valid_ids - self.hidden_ids if self.hidden_ids else self.replica.valid_ids
        return View(self.replica, self.feed, default if held is None else held)

    def create_snapshot(self) -> View:
        """Returns the view of a device that receives nothing from now on."""
        return self.get_view(frozenset(self.replica.valid_ids))

    def add_identity(self, name: str) -> None:
        self.identities.append(name)
        self.add_post("identity_root", f"{name}.recovery", id=name)
        self.add_post("add_key", f"{name}.recovery", subjects=(f"{name}.phone",), level="manage")
        self.add_post("add_key", f"{name}.phone", subjects=(f"{name}.laptop",), level="standard")

    def add_post(self, kind: str, key: str, view: View | None = None, **fields: Any) -> Post:
        """Signs with the knowledge of view, even if the result is rejected. fields override the defaults."""
        view, identity, post_count = view or self.get_view(), key.split(".")[0], len(self.replica.posts)
        post = Post(f"p{post_count}", kind, identity, identity, key=key, timestamp=1_800_000_000_000 + post_count)
        post = replace(post, **fields)
        if kind != "identity_root" and post.key_proof is None:
            grants = self.authority.list_grants(identity, key, view.held)
            post = replace(post, key_proof=grants[0].post.id if grants else identity)
        if kind == "feed_root":
            post = replace(post, tangle=post.id, links=view.select_log_heads(identity, key))
        elif kind not in IDENTITY_KINDS:
            post = self.complete_feed_post(post, view, fields)
        elif kind not in ROOT_KINDS and "parents" not in fields:
            parents = view.select_log_heads(identity, key, post.subjects if kind == "revoke_key" else ())
            post = replace(post, parents=view.list_tangle_heads(identity) if kind == "identity_merge" else parents)
        self.replica.add_post(post)
        if self.replica.is_valid(post) and kind == "add_key":
            self.keys += post.subjects
        return post

    def complete_feed_post(self, post: Post, view: View, fields: dict[str, Any]) -> Post:
        post = replace(post, tangle=view.feed, version=fields.get("version", self.replica.posts[view.feed].version))
        if post.role_proof is None:
            grants = self.authority.list_grants(view.feed, post.identity, view.held)
            proof = view.select_role_proof(post.identity) or (grants[-1] if grants else None)
            post = replace(post, role_proof=proof.post.id if proof else view.feed)
        linked = dict.fromkeys([post.identity, *(post.subjects if post.kind == "grant" else ())])
        post = replace(post, links=tuple(head for name in linked for head in view.select_log_heads(name, post.key)))
        if post.version == 1:
            links = tuple(head for name in linked for head in view.list_tangle_heads(name))
            return replace(replace(post, parents=view.list_tangle_heads(view.feed), links=links), **fields)
        if post.kind in ("revoke", "key_notice") and "kept" not in fields:
            seen = view.create_seen_list((*post.subjects, post.identity)[0], post.kind == "key_notice")
            post = replace(post, **self.split_seen_list(post, seen)._asdict())
        if post.kind in CONTENT_KINDS:
            chain = self.chains.setdefault((view.feed, post.key), [])
            chain.append(post.id)
            ids = [None, *chain]
            post = replace(post, sequence=len(chain), previous=ids[-2], skip=ids[len(chain) & (len(chain) - 1)])
        if "order" not in fields:
            orders = (other.order for other in view.list_posts(view.feed))
            post = replace(post, order=compute_next_order(orders, post.timestamp, 0))
        if "parents" not in fields:
            post = replace(post, parents=view.select_parents(post))
            if post.target:
                changes = (other.id for other in list_changes(self.replica, self.replica.posts[post.target]))
                earlier = view.list_heads(change for change in changes if change in view.held)
                post = replace(post, parents=(post.target, *earlier, *post.parents))
            if post.kind in ("grant", *CONTENT_KINDS):
                links = view.list_admin_key_revocations(post.parents + post.links)
                post = replace(post, links=post.links + links)
        return replace(post, **fields)

    def split_seen_list(self, post: Post, seen: SeenList) -> SeenList:
        """Moves the entries beyond max_list_length into a chain of control_merge posts."""
        while len(seen.kept) > self.max_list_length:
            kept, rest = seen.kept[: self.max_list_length], seen.kept[self.max_list_length :]
            parents = (str(post.role_proof), *([seen.adopted] if seen.adopted else []))
            fields: dict[str, Any] = {"id": f"{post.id}/{len(rest)}", "parents": parents, "adopted": seen.adopted}
            seen = SeenList(rest, seen.spans, self.add_post("control_merge", post.key, kept=kept, **fields).id)
        return seen

    def add_grant(self, key: str, subject: str, role: str, view: View | None = None, **fields: Any) -> Post:
        return self.add_post("grant", key, view, subjects=(subject,), level=role, **fields)

    def add_removal(self, key: str, subject: str, view: View | None = None, **fields: Any) -> Post:
        return self.add_post("revoke", key, view, subjects=(subject,), **fields)

    def add_change(self, key: str, change: str, target: Post, view: View | None = None, **fields: Any) -> Post:
        return self.add_post("merge", key, view, change=change, target=target.id, **fields)

    def add_dense_post(self, kind: str, key: str, view: View | None = None, **fields: Any) -> Post:
        """Adds a post whose past has every held control post and identity log, such as an epoch's announcement."""
        view = view or self.get_view()
        links = tuple(head for name in view.list_members() for head in view.list_tangle_heads(name))
        return self.add_post(kind, key, view, parents=view.list_control_heads(), links=links, **fields)

    def add_honest_post(self, kind: str, key: str, view: View | None = None, **fields: Any) -> Post:
        """Signs a grant or revocation. In format 2 a dense context precedes it, and the result is the sparse post."""
        view = view or self.get_view()
        if self.replica.posts[view.feed].version == 1:
            return self.add_dense_post(kind, key, view, **fields)
        context_kind, context_fields = (kind, fields) if kind == "grant" else ("control_merge", {})
        if proof := view.select_role_proof(key.split(".")[0]):  # A dense post is issued under a dense grant.
            dense_proof = Grant(get_dense_context(self.authority, proof.post), proof.subject)
            if not self.authority.is_cancelled(dense_proof, view.held):
                context_fields = context_fields | {"role_proof": dense_proof.post.id}
        context = self.add_dense_post(context_kind, key, view, **context_fields)
        return self.add_post(kind, key, view, context=context.id, **fields)

    def grant_member(self, key: str, subject: str, role: str) -> None:
        """The dense grant is out of every removed member's reach. The sparse one keeps the subject's posts cheap."""
        self.add_honest_post("grant", key, subjects=(subject,), level=role)

    def recover_identity(self, name: str, kept_keys: tuple[str, ...] = ()) -> None:
        """Cites kept_keys and what the recovery key added, and names every other key in that past. The rest lapse."""
        view, key = self.get_view(), f"{name}.recovery"
        grants = view.list_key_grants(name)
        parents = view.list_heads(
            [*view.select_log_heads(name, key), *(g.post.id for g in grants if g.subject in kept_keys)]
        )
        past = self.authority.get_history(parents)
        keys = tuple(grant.subject for grant in grants if grant.post.id in past and grant.subject not in kept_keys)
        self.add_post("revoke_key", key, subjects=keys, parents=parents)
        self.add_post("add_key", f"{name}.recovery", subjects=(f"{name}.new",), level="manage", version=2)

    def sample_view(self, key: str) -> View:
        """Returns everything, or the history of random posts. It has the grants of key and of its identity."""
        rng, identity, posts = self.random, key.split(".")[0], list(self.replica.valid_ids)
        if rng.random() < 0.4:
            return self.get_view()
        grants = self.authority.grants[identity, key] + self.authority.grants[self.feed, identity][:1]
        ids = posts[: rng.randrange(len(posts))] + rng.sample(posts, 3) + [grant.post.id for grant in grants]
        return self.get_view(self.authority.get_history(ids))

    def draw_fields(self, key: str, view: View) -> tuple[str, dict[str, Any]]:
        """Returns the kind and the fields of a random action."""
        rng, identity = self.random, key.split(".")[0]
        kind = rng.choices(list(KIND_WEIGHTS), list(KIND_WEIGHTS.values()))[0]
        targets = [post for post in view.list_posts(view.feed) if post.kind == "content"]
        match kind:
            case "add_key":
                level = rng.choice(["app", "standard", "manage", "manage"])
                subjects = (f"{identity}.key{len(self.replica.posts)}",)
                return kind, {"subjects": subjects, "level": level, "scope": (FEED,) if level == "app" else ()}
            case "revoke_key":
                return kind, {"subjects": (rng.choice([k for k in self.keys if k.startswith(f"{identity}.")]),)}
            case "grant" | "revoke":
                levels = ["admin", "admin", "writer"] if kind == "grant" else [None, None, None, "writer"]
                return kind, {"subjects": (rng.choice(self.identities[1:]),), "level": rng.choice([*levels, "reader"])}
            case "merge" if targets:
                own_targets = [post for post in targets if post.identity == identity]
                change = rng.choice([change for types in CHANGE_TYPES.values() for change in types])
                return kind, {"change": change, "target": rng.choice(own_targets[:2] + targets[-1:]).id}
        return kind, {}

    def add_random_post(self, key: str, fault_rate: float = 0.15) -> Post:
        """fault_rate is the probability of each of arbitrary parents, an arbitrary list, and a hostile order."""
        rng, view = self.random, self.sample_view(key)
        kind, fields = self.draw_fields(key, view)
        posts = [post.id for post in self.replica.posts.values() if post.tangle == self.feed]
        if kind not in IDENTITY_KINDS:
            if rng.random() < fault_rate:
                proof = rng.choice(self.authority.grants[self.feed, key.split(".")[0]]).post.id
                parents = [fields.get("target", proof), proof, *rng.sample([*posts, "missing"], 2)]
                fields |= {"role_proof": proof, "parents": tuple(dict.fromkeys(parents))}
            if kind in ("revoke", "key_notice") and rng.random() < fault_rate:
                future_ids = [f"p{len(self.replica.posts) + offset}" for offset in range(1, 60)]
                fields["kept"] = tuple(rng.sample(posts + future_ids, 40))
            if rng.random() < fault_rate:
                fields["order"] = rng.choice([0, MAX_ORDER])
            if kind == "revoke":
                earlier = [post.operation for post in view.list_posts(self.feed) if post.operation]
                fields["operation"] = rng.choice([*earlier[-2:], f"operation{len(self.replica.posts)}"])
        return self.add_post(kind, key, view, **fields)


def create_roles(member_count: int = 7) -> dict[str, str]:
    return {f"member{index}": "admin" if index < 3 else "writer" for index in range(member_count)}


def generate_history(seed: int, post_count: int = 130) -> Builder:
    builder = Builder(create_roles(), seed)
    while len(builder.replica.posts) < post_count:
        builder.add_random_post(builder.random.choice(builder.keys))
    return builder
