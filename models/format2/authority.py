"""Key levels, roles and the cancellation rules R1 to R4: one implementation for both formats."""

from collections.abc import Iterable
from typing import NamedTuple

from posts import (
    ADMIN,
    APP,
    MANAGE,
    OWNER,
    RANKS,
    READER,
    RECOVERY,
    REVOCATION_KINDS,
    ROOT_KINDS,
    STANDARD,
    WRITER,
    History,
    Post,
    compute_size,
)


class Grant(NamedTuple):
    post: Post
    subject: str

    @property
    def rank(self) -> int:
        return {"identity_root": RECOVERY, "feed_root": OWNER}.get(self.post.kind) or RANKS[self.post.level]


def list_grantees(post: Post) -> tuple[str, ...]:
    if post.kind in ROOT_KINDS:
        return (post.key if post.kind == "identity_root" else post.identity,)
    return post.subjects if post.kind in ("add_key", "grant") else ()


class Authority:
    """Indexes valid posts. It materializes every past, so it is an oracle and not an algorithm to port."""

    def __init__(self) -> None:
        self.posts: dict[str, Post] = {}
        self.pasts: dict[str, frozenset[str]] = {}
        self.history_sizes: dict[str, int] = {}
        self.grants: dict[tuple[str, str], list[Grant]] = {}
        self.revocations: dict[tuple[str, str], list[Post]] = {}  # by tangle, and the identity that they are about
        self.cancellations: dict[tuple[str, str, str], bool] = {}

    def index_post(self, post: Post) -> None:
        self.posts[post.id] = post
        for subject in list_grantees(post):
            self.grants.setdefault((post.tangle, subject), []).append(Grant(post, subject))
        if post.kind in REVOCATION_KINDS:
            for identity in post.subjects if post.kind == "revoke" else (post.identity,):
                self.revocations.setdefault((post.tangle, identity), []).append(post)

    def get_past(self, post: Post) -> frozenset[str]:
        if post.id not in self.pasts:
            self.pasts[post.id] = self.get_history(post.parents + post.links)
        return self.pasts[post.id]

    def get_history(self, post_ids: Iterable[str]) -> frozenset[str]:
        """Returns post_ids and their pasts."""
        heads = frozenset(post_ids)
        return heads.union(*(self.get_past(self.posts[head]) for head in heads))

    def get_history_size(self, post: Post) -> int:
        if post.id not in self.history_sizes:
            self.history_sizes[post.id] = sum(compute_size(self.posts[other]) for other in self.get_history([post.id]))
        return self.history_sizes[post.id]

    def list_grants(self, tangle: str, subject: str, history: History) -> list[Grant]:
        return [grant for grant in self.grants.get((tangle, subject), []) if grant.post.id in history]

    def list_live_grants(self, tangle: str, subject: str, history: History) -> list[Grant]:
        return [grant for grant in self.list_grants(tangle, subject, history) if not self.is_cancelled(grant, history)]

    def list_revocations(self, tangle: str, identity: str, history: History) -> list[Post]:
        return [post for post in self.revocations.get((tangle, identity), []) if post.id in history]

    def list_chain_revocations(self, grant: Grant, history: History) -> list[Post]:
        """Returns the revocations about the identities on the proof chain of grant. No other one can cancel it."""
        identities = [grant.subject, grant.post.identity]
        while grant.post.role_proof is not None:
            grant = self.get_role_grant(grant.post)
            identities.append(grant.post.identity)
        tangle = grant.post.tangle
        return [post for name in dict.fromkeys(identities) for post in self.list_revocations(tangle, name, history)]

    def list_cancellers(self, grant: Grant, history: History) -> list[Post]:
        return [post for post in self.list_chain_revocations(grant, history) if self.cancels_grant(post, grant)]

    def list_ending_revocations(self, post: Post, history: History) -> list[Post]:
        revocations = self.list_chain_revocations(self.get_role_grant(post), history)
        return [other for other in revocations if other.id != post.id and self.ends_proof(other, post)]

    def get_rank(self, tangle: str, subject: str, history: History) -> int:
        return max((grant.rank for grant in self.list_live_grants(tangle, subject, history)), default=0)

    def get_key_grant(self, post: Post) -> Grant:
        return Grant(self.posts[str(post.key_proof)], post.key)

    def get_role_grant(self, post: Post) -> Grant:
        return Grant(self.posts[str(post.role_proof)], post.identity)

    def is_authorized(self, post: Post) -> bool:
        if post.kind == "identity_root":
            return True
        past = self.get_past(post)
        key_grants = self.list_live_grants(post.identity, post.key, past)
        if not any(grant.post.id == post.key_proof and grant.post.role_proof is None for grant in key_grants):
            return False
        if post.role_proof is not None:
            role_grants = self.list_live_grants(post.tangle, post.identity, past)
            if all(grant.post.id != post.role_proof for grant in role_grants):
                return False
        return self.has_sufficient_ranks(post, past) and all(
            self.may_name_subject(post, subject, past) for subject in post.subjects
        )

    def has_sufficient_ranks(self, post: Post, past: History) -> bool:
        key_grant = self.get_key_grant(post)
        match post.kind:
            case "add_key":
                return key_grant.rank >= (STANDARD if post.level == "app" else MANAGE)
            case "revoke_key":
                others = (key for key in post.subjects if key != post.key)
                grants = (grant for key in others for grant in self.list_grants(post.tangle, key, past))
                has_foreign_key = any(grant.rank != APP or grant.post.key != post.key for grant in grants)
                return key_grant.rank >= (MANAGE if has_foreign_key else STANDARD)
            case "identity_merge":
                return key_grant.rank >= STANDARD
            case "feed_root" | "key_notice":
                return key_grant.rank in (STANDARD, MANAGE)
            case "content" | "merge" | "control_merge":
                feeds = {post.tangle, self.posts[post.tangle].predecessor}
                is_in_scope = key_grant.rank in (STANDARD, MANAGE) or not feeds.isdisjoint(key_grant.post.scope)
                return is_in_scope and self.get_role_grant(post).rank >= (WRITER if post.kind == "content" else READER)
            case "revoke" if post.identity in post.subjects:
                return key_grant.rank == MANAGE and len(post.subjects) == 1
            case _:
                return key_grant.rank in (STANDARD, MANAGE) and self.get_role_grant(post).rank >= ADMIN

    def may_name_subject(self, post: Post, subject: str, past: History) -> bool:
        grants = self.list_grants(post.tangle, subject, past)
        if any(grant.post.kind in ROOT_KINDS for grant in grants):
            return False
        match post.kind:
            case "add_key":
                return not grants
            case "grant":
                return subject != post.identity
            case "revoke_key":
                signer = self.get_key_grant(post)
                return bool(grants) and all(self.may_revoke_key(signer, grant) for grant in grants)
            case _:
                live_grants = self.list_live_grants(post.tangle, subject, past)
                return bool(grants) and all(self.has_seniority(post, grant) for grant in live_grants)

    def get_generation(self, grant: Grant) -> Post:
        """Returns the add_key at the top of the proof chain of a key. The recovery key signed it."""
        post = grant.post
        while post.key_proof not in (None, post.tangle):
            post = self.get_key_grant(post).post
        return post

    def may_revoke_key(self, signer: Grant, subject: Grant) -> bool:
        generation = self.get_generation(subject)
        is_known = generation.id in self.get_history([self.get_generation(signer).id])
        return generation.version == 1 or signer.rank == RECOVERY or is_known

    def has_seniority(self, revocation: Post, grant: Grant) -> bool:
        if grant.rank < ADMIN:
            return True
        while revocation.identity not in (grant.subject, *grant.post.seniors):
            if grant.post.kind == "feed_root":
                return False
            grant = self.get_role_grant(grant.post)
        return True

    def is_cancelled(self, grant: Grant, history: History) -> bool:
        return any(self.cancels_grant(post, grant) for post in self.list_chain_revocations(grant, history))

    def cancels_grant(self, revocation: Post, grant: Grant) -> bool:
        cache_key = (revocation.id, grant.post.id, grant.subject)
        if cache_key not in self.cancellations:
            self.cancellations[cache_key] = self.compute_cancellation(revocation, grant)
        return self.cancellations[cache_key]

    def compute_cancellation(self, revocation: Post, grant: Grant) -> bool:
        post = grant.post
        if post.kind in ROOT_KINDS:
            return False
        is_unseen = not self.has_seen_post(revocation, post)
        if post.kind == "add_key":  # R1, then R3
            return grant.subject in revocation.subjects or (
                (is_unseen or grant.rank == APP) and self.cancels_grant(revocation, self.get_key_grant(post))
            )
        return self.revokes_member(revocation, grant) or (is_unseen and self.ends_proof(revocation, post))

    def list_adopted_posts(self, post: Post) -> list[Post]:
        """Returns post and the ancestors whose lists it adopts, transitively."""
        posts = [post]
        while (adopted := posts[-1].adopted) is not None:
            posts.append(self.posts[adopted])
        return posts

    def has_seen_post(self, revocation: Post, post: Post) -> bool:
        """The only difference between R3 and R4 of the two formats: in format 1, kept is empty."""
        is_ancestor = post.id in self.get_past(revocation)
        return is_ancestor or any(post.id in other.kept for other in self.list_adopted_posts(revocation))

    def is_late(self, post: Post, history: History) -> bool:
        """Whether R3 or R4 would cancel the control post post if it were a grant."""
        if post.kind in ROOT_KINDS:
            return False
        return any(not self.has_seen_post(other, post) for other in self.list_ending_revocations(post, history))

    def revokes_member(self, revocation: Post, grant: Grant) -> bool:
        """R2."""
        if grant.subject not in revocation.subjects or grant.rank <= RANKS[revocation.level]:
            return False
        past = self.get_past(grant.post)
        earlier = self.list_revocations(revocation.tangle, grant.subject, past)
        return (
            self.has_seniority(revocation, grant)
            and self.has_live_proofs(revocation, past)
            and not any(is_same_removal(revocation, other) and self.has_live_proofs(other, past) for other in earlier)
        )

    def has_live_proofs(self, post: Post, history: History) -> bool:
        proofs = (self.get_key_grant(post), self.get_role_grant(post))
        return not any(self.is_cancelled(proof, history) for proof in proofs)

    def ends_proof(self, revocation: Post, post: Post) -> bool:
        """R3 and R4, without their condition that revocation has not seen post."""
        if self.cancels_grant(revocation, self.get_role_grant(post)):
            return True
        is_own_notice = revocation.kind == "key_notice" and revocation.identity == post.identity
        return is_own_notice and self.is_cancelled(self.get_key_grant(post), self.get_past(revocation))


def is_same_removal(first: Post, second: Post) -> bool:
    fields = [(post.operation, post.subjects, post.level, post.identity in post.subjects) for post in (first, second)]
    return first.id == second.id or (first.operation is not None and fields[0] == fields[1])
