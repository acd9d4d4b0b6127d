"""Spans name the content that a revocation has seen, or that a person has read."""

from collections.abc import Iterable
from typing import NamedTuple

from posts import Post, Span
from replica import Replica


class Run(NamedTuple):
    """Consecutive posts of one key that a device has verified. It outlives their eviction."""

    identity: str
    key: str
    first_sequence: int
    skip_path: dict[int, str]  # by sequence: the last post, and those that its skip references reach

    def to_span(self) -> Span:
        return Span(self.skip_path[max(self.skip_path)], self.first_sequence)


def continues_run(run: Run, post: Post) -> bool:
    skip_sequence = post.sequence & (post.sequence - 1)
    has_previous = max(run.skip_path) == post.sequence - 1 and run.to_span().head == post.previous
    has_skip = skip_sequence < run.first_sequence or run.skip_path.get(skip_sequence) == post.skip
    return run.key == post.key and has_previous and has_skip


def extend_runs(stored_runs: Iterable[Run], posts: Iterable[Post]) -> list[Run]:
    """Returns runs that cover stored_runs and posts, and nothing else. A gap or a fork starts a new run."""
    runs = list(stored_runs)
    for post in sorted(posts, key=lambda post: post.sequence):
        index = next((index for index, run in enumerate(runs) if continues_run(run, post)), None)
        if index is None:
            runs.append(Run(post.identity, post.key, post.sequence, {post.sequence: post.id}))
        else:
            skip_sequence = post.sequence & (post.sequence - 1)
            path = {sequence: other for sequence, other in runs[index].skip_path.items() if sequence <= skip_sequence}
            runs[index] = runs[index]._replace(skip_path=path | {post.sequence: post.id})
    return runs


def find_chain_path(replica: Replica, span: Span, post: Post) -> list[str]:
    """Returns the held headers from span.head toward post.sequence. span covers post if the path ends with it."""

    def find_header(post_id: str | None) -> Post | None:
        return replica.authority.posts.get(str(post_id)) or replica.path_headers.get(str(post_id))

    path: list[str] = []
    current = find_header(span.head) if post.sequence >= span.first_sequence else None
    sequence = current.sequence if current else 0
    while current and (current.key, current.sequence) == (post.key, sequence):
        path.append(current.id)
        if sequence <= post.sequence:
            break
        can_skip = sequence & (sequence - 1) >= post.sequence
        sequence = sequence & (sequence - 1) if can_skip else sequence - 1
        current = find_header(current.skip if can_skip else current.previous)
    return path


def is_in_spans(replica: Replica, spans: Iterable[Span], post: Post) -> bool:
    return any(post.id in find_chain_path(replica, span, post) for span in spans)
