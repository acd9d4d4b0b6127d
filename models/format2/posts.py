"""Symbolic posts of both formats. Names stand in for hashes and keys, and the size limits are taken as checked."""

from collections.abc import Set
from dataclasses import dataclass
from enum import StrEnum
from typing import Any, NamedTuple

APP, STANDARD, MANAGE, RECOVERY = range(1, 5)
READER, WRITER, ADMIN, OWNER = range(1, 5)
RANKS = {None: 0, "app": APP, "standard": STANDARD, "manage": MANAGE}
RANKS |= {"reader": READER, "writer": WRITER, "admin": ADMIN}
IDENTITY_KINDS = {"identity_root", "add_key", "revoke_key", "identity_merge"}
ROOT_KINDS = {"identity_root", "feed_root"}
CONTENT_KINDS = {"content", "merge"}
REVOCATION_KINDS = {"revoke_key", "revoke", "key_notice"}

History = Set[str]


class Verdict(StrEnum):
    HELD = "held"
    VALID = "valid"
    REJECTED = "rejected"


class Span(NamedTuple):
    """The posts of one key's chain from first_sequence up to the post head."""

    head: str
    first_sequence: int


@dataclass(frozen=True)
class Post:
    id: str
    kind: str
    tangle: str
    identity: str
    version: int = 1
    key: str = ""
    timestamp: int = 0
    parents: tuple[str, ...] = ()
    links: tuple[str, ...] = ()
    key_proof: str | None = None
    role_proof: str | None = None
    subjects: tuple[str, ...] = ()
    level: str | None = None
    scope: tuple[str, ...] = ()
    target: str | None = None  # merge: a header field in format 2, and in the body in format 1
    # Header fields of format 2
    order: int = 0
    predecessor: str | None = None  # feed_root: the converted feed
    operation: str | None = None  # revoke: shared by the copies of one removal
    seniors: tuple[str, ...] = ()  # grant of admin by the owner: identities that also have seniority over it
    kept: tuple[str, ...] = ()  # control posts that count as seen, although they are not ancestors
    spans: tuple[Span, ...] = ()  # content and merge posts that count as seen
    adopted: str | None = None  # a parent whose kept and spans count too
    sequence: int = 0  # content and merge: the index in the chain of the signing key, from 1
    previous: str | None = None  # the chain's post at sequence - 1
    skip: str | None = None  # the chain's post at sequence & (sequence - 1)
    epoch: str | None = None  # the announcement of the epoch that encrypts the body, or that a share seals
    # Bodies, which no verdict reads
    change: str | None = None
    successor: str | None = None  # merge of format 1: the root of the converted feed
    base: str | None = None  # feed_root: the post of the predecessor whose history gave the first roles
    context: str | None = None  # sparse grant or revocation: the dense post that its author signed with it
    is_private: bool = False  # announcement: sealed only to its signing key and the recovery key
    is_mirror: bool = False  # grant or revoke of format 1: it repeats a role of the successor


def parse_post(fields: dict[str, Any]) -> Post:
    """Parses one entry of the `posts` of a test vector."""
    values: dict[str, Any] = {
        name: tuple(value) if isinstance(value, list) else value for name, value in fields.items()
    }
    if isinstance(change := values.get("change"), dict):
        values |= {"change": change["type"], "target": change["target"]}
    values["spans"] = tuple(Span(*span) for span in values.get("spans", ()))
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
        post.version == 1 and (post.kind == "control_merge" or bool(post.kept or post.operation or post.adopted)),
        post.version == 2 and len(post.subjects) > 1,
        post.version == 2 and is_identity_post and (post.kind != "add_key" or post.key_proof != post.tangle),
        post.version == 2 and post.target not in (None, *post.parents),
        bool(post.seniors) and (post.version, post.level, post.role_proof) != (2, "admin", post.tangle),
        post.adopted not in (None, *post.parents),
    ]
    return not any(violations)


def compute_size(post: Post) -> int:
    """Returns the size of a header in units of about 256 bytes. A kept entry weighs half, since a member has two."""
    id_lists = (post.parents, post.links, post.subjects, post.scope, post.seniors, post.spans)
    return 1 + (sum(map(len, id_lists)) + len(post.kept) // 2) // 8
