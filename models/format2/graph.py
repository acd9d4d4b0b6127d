"""The ancestry of the headers that one peer holds, and the evidence that a verdict of format 2 needs."""

from collections.abc import Iterable
from dataclasses import dataclass, field

from posts import CONTENT_KINDS, IDENTITY_KINDS, History, Post

MAX_CONTENT_ANCESTOR_COUNT = 128


@dataclass
class Evidence:
    """The IDs that a peer needs, by how much of each post it needs. Each set contains the next."""

    skeletons: set[str] = field(default_factory=set)
    details: set[str] = field(default_factory=set)
    signatures: set[str] = field(default_factory=set)
    is_incomplete: bool = False
    is_malformed: bool = False

    def extend(self, other: "Evidence") -> None:
        self.skeletons |= other.skeletons
        self.details |= other.details
        self.signatures |= other.signatures

    def add_signed_posts(self, post_ids: Iterable[str]) -> None:
        added = set(post_ids)
        self.extend(Evidence(added, added, added))


class Graph:
    def __init__(self, max_content_ancestor_count: int = MAX_CONTENT_ANCESTOR_COUNT) -> None:
        self.max_content_ancestor_count = max_content_ancestor_count
        self.posts: dict[str, Post] = {}
        self.pasts: dict[str, History] = {}

    def resolve_edge(self, tangle: str, post_id: str) -> Post | None:
        """An edge is a pair of a tangle and an ID. A post of another tangle does not satisfy it."""
        post = self.posts.get(post_id)
        return post if post and post.tangle == tangle else None

    def resolve_link(self, identity: str, post_id: str) -> Post | None:
        post = self.resolve_edge(identity, post_id)
        return post if post and post.kind in IDENTITY_KINDS else None

    def list_edges(self, post: Post) -> list[Post | None]:
        edges = [self.resolve_edge(post.tangle, parent) for parent in post.parents]
        if post.is_lazy:
            return edges + [self.resolve_link(*link) for link in zip(post.link_identities, post.links, strict=False)]
        return edges if post.kind in IDENTITY_KINDS else edges + [self.posts.get(link) for link in post.links]

    def get_past(self, post: Post) -> History:
        """Returns every held post that parents and links reach, whatever the verdicts along the path."""
        if post.id not in self.pasts:
            self.pasts[post.id] = self.get_history(edge for edge in self.list_edges(post) if edge)
        return self.pasts[post.id]

    def get_history(self, posts: Iterable[Post]) -> History:
        return frozenset().union(*(self.get_past(post) | {post.id} for post in posts))

    def list_feed_ancestors(self, post: Post, evidence: Evidence) -> list[Post]:
        """Walks the parents of post, and records a missing or malformed one in evidence. It reads only skeletons."""
        ancestors: dict[str, Post] = {}
        pending, content_count = [post], 0
        while pending and not evidence.is_malformed:
            child = pending.pop()
            for parent_id in child.parents:
                parent = self.resolve_edge(post.tangle, parent_id)
                if parent is None:
                    evidence.is_incomplete = True
                    continue
                is_content = parent.kind in CONTENT_KINDS
                evidence.is_malformed |= is_content and child.kind not in CONTENT_KINDS
                evidence.is_malformed |= not parent.is_lazy and parent.id != post.tangle
                if parent_id not in ancestors:
                    ancestors[parent_id] = parent
                    pending.append(parent)
                    content_count += is_content
            evidence.is_malformed |= content_count > self.max_content_ancestor_count
        return list(ancestors.values())

    def find_evidence(self, post: Post, other_authors: Iterable[str] = ()) -> Evidence:
        """Returns what the verdict of post needs, and what decides the rights of other_authors in its past."""
        evidence = Evidence()
        evidence.add_signed_posts([post.id])
        if not post.is_lazy:
            evidence.add_signed_posts(self.get_past(post))
            return evidence
        ancestors = self.list_feed_ancestors(post, evidence)
        evidence.skeletons |= {ancestor.id for ancestor in ancestors}
        authors, relevant = select_relevant_posts(post, ancestors, other_authors)
        evidence.add_signed_posts(ancestor.id for ancestor in relevant)
        for ancestor in [post, *ancestors]:
            if ancestor.id == post.tangle:
                evidence.add_signed_posts(self.get_past(ancestor))
            elif not authors.isdisjoint(ancestor.link_identities):
                evidence.details.add(ancestor.id)
                evidence.is_incomplete |= not ancestor.key
                for identity, link in zip(ancestor.link_identities, ancestor.links, strict=False):
                    if identity in authors:
                        self.add_identity_log(identity, link, evidence)
        return evidence

    def add_identity_log(self, identity: str, head: str, evidence: Evidence) -> None:
        pending = [head]
        while pending:
            post = self.resolve_link(identity, pending.pop())
            if post is None:
                evidence.is_incomplete = True
            elif post.id not in evidence.signatures:
                evidence.add_signed_posts([post.id])
                pending += post.parents


def select_relevant_posts(
    post: Post, ancestors: list[Post], other_authors: Iterable[str]
) -> tuple[set[str], list[Post]]:
    """Returns the identities whose keys matter to post, and the ancestors whose verdicts do, from skeletons alone."""
    authors = {post.identity, *other_authors}
    members = authors | set(post.subjects if post.kind == "revoke" else ())
    while True:
        relevant = [
            ancestor
            for ancestor in ancestors
            if ancestor.kind == "feed_root"
            or (ancestor.kind == "key_notice" and ancestor.identity in authors)
            or (ancestor.kind in ("grant", "revoke") and not members.isdisjoint(ancestor.subjects))
        ]
        previous_size = len(authors) + len(members)
        authors |= {ancestor.identity for ancestor in relevant}
        members |= authors
        members |= {subject for ancestor in relevant if ancestor.kind == "revoke" for subject in ancestor.subjects}
        if len(authors) + len(members) == previous_size:
            return authors, relevant
