"""The posts that one peer holds, and their verdicts."""

from collections.abc import Iterable

from authority import Authority
from graph import MAX_CONTENT_ANCESTOR_COUNT, Evidence, Graph
from posts import CONTENT_KINDS, IDENTITY_KINDS, History, Post, Verdict, has_valid_fields


class Replica:
    """Caches pasts and verdicts, so add a post only after those of its ancestors that the replica will hold."""

    def __init__(self, max_content_ancestor_count: int = MAX_CONTENT_ANCESTOR_COUNT) -> None:
        self.graph = Graph(max_content_ancestor_count)
        self.posts = self.graph.posts
        self.authority = Authority(self.graph, self.is_valid)
        self.signed_ids: set[str] = set()
        self.verdicts: dict[str, Verdict] = {}

    def add_post(self, post: Post, has_signature: bool = True) -> None:
        self.posts[post.id] = post
        self.authority.index_post(post)
        if has_signature:
            self.signed_ids.add(post.id)

    def copy_subset(self, evidence: Evidence) -> "Replica":
        """Returns a peer that holds nothing but evidence."""
        subset = Replica(self.graph.max_content_ancestor_count)
        for post in self.posts.values():
            if post.id in evidence.skeletons:
                has_signature = post.id in evidence.signatures and post.id in self.signed_ids
                subset.add_post(post if post.id in evidence.details else post.to_skeleton(), has_signature)
        return subset

    def is_valid(self, post: Post) -> bool:
        return self.get_verdict(post) == Verdict.VALID

    def list_valid_posts(self, tangle: str) -> list[Post]:
        return [post for post in self.posts.values() if post.tangle == tangle and self.is_valid(post)]

    def get_feed_history(self, feed: str, version: int) -> History:
        """Returns the history that decides the current rights. In format 2, content does not extend it."""
        posts = (post for post in self.list_valid_posts(feed) if post.version == version)
        return self.graph.get_history(post for post in posts if version == 1 or post.kind not in CONTENT_KINDS)

    def get_verdict(self, post: Post) -> Verdict:
        if post.id not in self.verdicts:
            self.verdicts[post.id] = self.compute_verdict(post)
        return self.verdicts[post.id]

    def compute_verdict(self, post: Post) -> Verdict:
        if post.id not in self.signed_ids:
            return Verdict.HELD
        if not has_valid_fields(post):
            return Verdict.REJECTED
        verdict = self.check_evidence(post) if post.is_lazy else self.check_whole_past(post)
        if verdict != Verdict.VALID:
            return verdict
        return Verdict.VALID if self.authority.is_authorized(post) else Verdict.REJECTED

    def check_evidence(self, post: Post) -> Verdict:
        evidence = self.graph.find_evidence(post)
        if evidence.is_malformed:
            return Verdict.REJECTED
        others = [self.posts[other] for other in evidence.signatures - {post.id}]
        is_undecided = any(self.get_verdict(other) == Verdict.HELD for other in others)
        if any(other.is_lazy and self.get_verdict(other) == Verdict.REJECTED for other in others):
            return Verdict.REJECTED  # Otherwise forged grants could add every member to the authors of a valid post.
        return Verdict.HELD if evidence.is_incomplete or is_undecided else Verdict.VALID

    def check_whole_past(self, post: Post) -> Verdict:
        verdicts = set()
        for post_id, is_link in [(parent, False) for parent in post.parents] + [(link, True) for link in post.links]:
            ancestor = self.posts.get(post_id)
            if ancestor is None:
                verdicts.add(Verdict.HELD)
            elif ancestor.kind in IDENTITY_KINDS if is_link else is_permitted_parent(ancestor, post):
                verdicts.add(self.get_verdict(ancestor))
            else:
                return Verdict.REJECTED
        return next((verdict for verdict in (Verdict.REJECTED, Verdict.HELD) if verdict in verdicts), Verdict.VALID)

    def is_clean(self, post: Post) -> bool:
        """Whether post and its whole past are held and valid. Honest control posts cite only clean posts."""
        history = [self.posts[post_id] for post_id in self.graph.get_history([post])]
        return all(self.is_valid(other) and None not in self.graph.list_edges(other) for other in history)


def is_permitted_parent(parent: Post, child: Post) -> bool:
    is_same_class = (parent.kind in IDENTITY_KINDS) == (child.kind in IDENTITY_KINDS)
    return (
        parent.tangle == child.tangle
        and is_same_class
        and not parent.is_lazy
        and (child.kind in IDENTITY_KINDS or parent.version == 1)
    )


def create_replica(posts: Iterable[Post]) -> Replica:
    replica = Replica()
    for post in posts:
        replica.add_post(post)
    return replica
