"""Cascades ask what the author of a grant or revocation held. A sparse past does not tell, and its context does."""

from authority import Authority
from posts import Post


def get_dense_context(authority: Authority, post: Post) -> Post:
    """Returns the dense post that post names, if that is valid, of the right kind and by the same key, or else post."""
    context = authority.posts.get(str(post.context))
    if context is None or context.key_proof != post.key_proof:
        return post
    if post.kind == "grant":
        return (
            context if (context.kind, context.subjects, context.level) == ("grant", post.subjects, post.level) else post
        )
    return context if context.kind == "control_merge" else post


def is_in_context(authority: Authority, earlier: Post, later: Post) -> bool:
    """Replaces "earlier is in the past of later" in the rules of a cascade. The two grants of a pair are equivalent."""
    original = get_dense_context(authority, earlier) if earlier.kind == "grant" else earlier
    context = get_dense_context(authority, later)
    past = authority.get_past(later) | authority.get_past(context)
    return original != context and not past.isdisjoint((earlier.id, original.id))
