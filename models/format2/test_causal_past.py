"""Promises 2 and 4 on histories in which most posts are valid, with an oracle that shares no code with the model."""

from unittest import TestCase

from histories import FEED, Builder
from posts import Post, Verdict
from test_verdicts import SEEDS, get_lazy_verdict


def generate_carried_revocations(seed: int) -> Builder:
    """Laptops link only their first log heads. Their revocations reach the feed in the links of other members."""
    names = [f"member{index}" for index in range(6)]
    builder = Builder(dict.fromkeys(names, "writer"), seed)
    rng, old_links = builder.random, {name: builder.list_heads(name) for name in names}
    control_parents, content = builder.list_heads(FEED), list[str]()
    for name in names[:4]:
        builder.add_post("revoke_key", f"{name}.phone", subjects=(f"{name}.laptop",))
    for _ in range(40):
        author, other = rng.sample(names, 2)
        parents = (*control_parents, *rng.sample(content[-8:], min(len(content), rng.choice([0, 1, 1, 2]))))
        links = old_links[author] + (builder.list_heads(other) if rng.random() < 0.9 else ())
        key = f"{author}.{rng.choice(['phone', 'laptop', 'laptop'])}"
        post = builder.add_post("content", key, rng.random() > 0.1, parents=parents, links=links)
        content.append(post.id)
    return builder


def collect_ancestors(posts: dict[str, Post], post: Post) -> set[Post]:
    edges = {posts[post_id] for post_id in post.parents + post.links}
    return edges.union(*(collect_ancestors(posts, edge) for edge in edges))


class CausalPastTest(TestCase):
    def test_post_is_rejected_exactly_if_its_past_revokes_its_key(self) -> None:
        revoked_count = 0
        for seed in SEEDS:
            replica = generate_carried_revocations(seed).replica
            for post in (post for post in replica.posts.values() if post.kind == "content"):
                past = collect_ancestors(replica.posts, post)
                is_revoked = any(other.kind == "revoke_key" and post.key in other.subjects for other in past)
                is_too_deep = sum(other.kind == "content" for other in past) > replica.graph.max_content_ancestor_count
                expected = Verdict.REJECTED if is_revoked or is_too_deep else Verdict.VALID
                if post.id in replica.signed_ids:
                    revoked_count += is_revoked
                    verdicts = replica.get_verdict(post), get_lazy_verdict(replica, post)
                    self.assertEqual(verdicts, (expected, expected), (seed, post.id))
        self.assertGreater(revoked_count, len(SEEDS))
