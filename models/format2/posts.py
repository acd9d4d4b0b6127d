"""Symbolic posts of both formats. Names stand in for hashes and keys, and the size limits are taken as checked."""

from dataclasses import dataclass
from enum import StrEnum
from typing import Any

APP, STANDARD, MANAGE, RECOVERY = range(1, 5)
READER, WRITER, ADMIN, OWNER = range(1, 5)
RANKS = {None: 0, "app": APP, "standard": STANDARD, "manage": MANAGE}
RANKS |= {"reader": READER, "writer": WRITER, "admin": ADMIN}
IDENTITY_KINDS = {"identity_root", "add_key", "revoke_key", "identity_merge"}
ROOT_KINDS = {"identity_root", "feed_root"}
CONTENT_KINDS = {"content", "merge"}

History = frozenset[str]
Order = tuple[int, int]  # (era, time). The era is unbounded, and the time has 64 bits.


class Verdict(StrEnum):
    HELD = "held"
    VALID = "valid"
    REJECTED = "rejected"


@dataclass(frozen=True)
class Post:
    """In a feed of format 2, the ID is the hash of the skeleton fields and of the hash of the detail fields."""

    # Skeleton
    id: str
    kind: str
    tangle: str
    identity: str
    version: int = 1
    parents: tuple[str, ...] = ()
    subjects: tuple[str, ...] = ()
    link_identities: tuple[str, ...] = ()  # format 2: the identity log of each entry of links
    # Detail
    key: str = ""
    timestamp: int = 0
    links: tuple[str, ...] = ()
    key_proof: str | None = None
    role_proof: str | None = None
    level: str | None = None
    scope: tuple[str, ...] = ()
    change: str | None = None
    target: str | None = None
    # Detail that only format 2 has
    order: Order = (0, 0)
    operation: str | None = None  # revoke: shared by the copies of one removal
    references: tuple[str, ...] = ()  # in a change: the earlier changes that it supersedes
    target_order: Order = (0, 0)
    sequence: int = 0  # content and merge: the index in the chain of the signing key, from 1
    previous: str | None = None  # the chain's post at sequence - 1
    skip: str | None = None  # the chain's post at sequence & (sequence - 1)
    seen_heads: tuple[str, ...] = ()  # revoke and key_notice: the last seen chain posts of the revoked keys

    @property
    def is_lazy(self) -> bool:
        """Whether the verdict follows the evidence rule. Roots and identity logs need their whole past."""
        return self.version == 2 and self.kind not in IDENTITY_KINDS | ROOT_KINDS

    def to_skeleton(self) -> "Post":
        return Post(
            self.id, self.kind, self.tangle, self.identity, self.version, self.parents, self.subjects,
            self.link_identities,
        )  # fmt: skip


def parse_post(fields: dict[str, Any]) -> Post:
    """Parses one entry of the `posts` of a test vector."""
    values: dict[str, Any] = {
        name: tuple(value) if isinstance(value, list) else value for name, value in fields.items()
    }
    if isinstance(change := values.get("change"), dict):
        values |= {"change": change["type"], "target": change["target"]}
    return Post(**values)


def has_valid_fields(post: Post) -> bool:
    """Checks the rules that need no other post."""
    levels: dict[str, set[str | None]] = {
        "add_key": {"app", "standard", "manage"},
        "grant": {"reader", "writer", "admin"},
        "revoke": {None, "reader", "writer"},
    }
    is_root, is_identity_post = post.kind in ROOT_KINDS, post.kind in IDENTITY_KINDS
    violations = [
        is_root == bool(post.parents),
        is_root != (post.id == post.tangle),
        is_identity_post and (bool(post.links) or post.identity != post.tangle),
        (post.kind == "identity_root") != (post.key_proof is None),
        (is_root or is_identity_post) != (post.role_proof is None),
        (post.kind in {*levels, "revoke_key"}) != bool(post.subjects),
        post.kind == "add_key" and len(post.subjects) > 1,
        post.level not in levels.get(post.kind, {None}),
        bool(post.scope) and post.level != "app",
        post.kind == "key_link" and post.version == 1,
    ]
    return not any(violations)
