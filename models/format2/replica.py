"""The posts that one peer holds, and their verdicts. Both formats need the whole past, signed and valid."""

from collections.abc import Iterable

from authority import Authority
from posts import CONTENT_KINDS, IDENTITY_KINDS, History, Post, Verdict, has_valid_fields


class Replica:
    """Judges a post when it is added, so add it after those of its ancestors that the replica will hold."""

    def __init__(self, posts: Iterable[Post] = ()) -> None:
        self.posts: dict[str, Post] = {}
        self.verdicts: dict[str, Verdict] = {}
        self.authority = Authority()
        self.valid_ids: History = self.authority.posts.keys()
        self.tangles: dict[str, list[Post]] = {}
        self.path_headers: dict[str, Post] = {}  # They prove chain paths, and are neither judged nor shown.
        for post in posts:
            self.add_post(post)

    def add_post(self, post: Post) -> None:
        self.posts[post.id] = post
        self.verdicts[post.id] = self.compute_verdict(post)
        if self.is_valid(post):
            self.authority.index_post(post)
            self.tangles.setdefault(post.tangle, []).append(post)

    def copy_subset(self, post_ids: History) -> "Replica":
        return Replica(post for post in self.posts.values() if post.id in post_ids)

    def is_valid(self, post: Post) -> bool:
        return self.verdicts.get(post.id) == Verdict.VALID

    def list_valid_posts(self, tangle: str) -> list[Post]:
        return self.tangles.get(tangle, [])

    def compute_verdict(self, post: Post) -> Verdict:
        if not has_valid_fields(post):
            return Verdict.REJECTED
        verdicts = set()
        for post_id, is_link in [(parent, False) for parent in post.parents] + [(link, True) for link in post.links]:
            ancestor = self.posts.get(post_id)
            if ancestor is None:
                verdicts.add(Verdict.HELD)
            elif ancestor.kind in IDENTITY_KINDS if is_link else is_permitted_parent(ancestor, post):
                verdicts.add(self.verdicts[post_id])
            else:
                return Verdict.REJECTED
        for verdict in (Verdict.REJECTED, Verdict.HELD):
            if verdict in verdicts:
                return verdict
        return Verdict.VALID if self.authority.is_authorized(post) else Verdict.REJECTED


def is_permitted_parent(parent: Post, child: Post) -> bool:
    if parent.tangle != child.tangle or (parent.kind in IDENTITY_KINDS) != (child.kind in IDENTITY_KINDS):
        return False
    if child.kind in IDENTITY_KINDS:
        return True
    if parent.version != child.version:
        return False
    if child.version == 1 or parent.kind not in CONTENT_KINDS:
        return True
    parent_target = parent.id if parent.kind == "content" else parent.target
    return child.kind == "merge" and child.target is not None and child.target == parent_target
