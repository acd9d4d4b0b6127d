"""What an honest device cites and lists in format 2. This is a policy: no verdict depends on it."""

from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass
from typing import NamedTuple

from authority import Grant
from posts import ADMIN, APP, CONTENT_KINDS, History, Post, Span, compute_size
from replica import Replica
from spans import Run, extend_runs

CITATION_BUDGET = 512  # for one appointee of the owner, in the units of compute_size: about 128 kB
OWNER_BUDGET_FACTOR = 16
KEPT_KINDS = {"grant", "revoke", "key_notice"}  # Unless kept, a grant lapses and a revocation becomes late.
OWNER_ACCOUNT = (False,)  # An account is whether the post is dropped, and the owner's appointee if there is one.
CONVERTED_APPOINTER = ""  # All admins whose grants list seniors share the budget of this name.


class SeenList(NamedTuple):
    kept: tuple[str, ...] = ()
    spans: tuple[Span, ...] = ()
    adopted: str | None = None


@dataclass
class View:
    """One feed on one device. held is a subset of the valid posts of replica that contains its own past."""

    replica: Replica
    feed: str
    held: History
    evicted_runs: tuple[Run, ...] = ()
    has_control_posts: bool = True  # whether the device has ever caught up on the feed's control posts
    unopened_epoch_ids: History = frozenset()  # It shows no post under these, or sealed them privately itself.

    def __post_init__(self) -> None:
        self.authority = self.replica.authority

    def list_posts(self, tangle: str) -> list[Post]:
        return [post for post in self.replica.list_valid_posts(tangle) if post.id in self.held]

    def list_heads(self, post_ids: Iterable[str]) -> tuple[str, ...]:
        posts = [self.replica.posts[post_id] for post_id in dict.fromkeys(post_ids)]
        past = self.authority.get_history(parent for post in posts for parent in post.parents)
        return tuple(post.id for post in posts if post.id not in past)

    def list_tangle_heads(self, tangle: str) -> tuple[str, ...]:
        return self.list_heads(post.id for post in self.list_posts(tangle))

    def list_key_grants(self, identity: str) -> list[Grant]:
        return [Grant(post, post.subjects[0]) for post in self.list_posts(identity) if post.kind == "add_key"]

    def select_log_heads(self, identity: str, key: str = "", revoked_keys: tuple[str, ...] = ()) -> tuple[str, ...]:
        """Returns what a sparse post signed by key cites of a log. revoked_keys are the subjects of a revoke_key."""
        authority, grants = self.authority, self.list_key_grants(identity)
        if identity not in self.held:
            return ()
        own_grants = [grant for grant in grants if grant.subject == key]
        cited = [identity, *(grant.post.id for grant in grants if grant.post.key_proof == identity)]
        if key == authority.posts[identity].key and not revoked_keys:
            return self.list_heads(cited)
        cited += [post.id for grant in own_grants for post in authority.list_cancellers(grant, self.held)]
        for grant in grants:
            is_live = grant.rank > APP and not authority.is_cancelled(grant, self.held)
            if is_live or grant.subject in (key, *revoked_keys):
                cited.append(grant.post.id)
        return self.list_heads(cited if revoked_keys else self.add_cancellers(cited, grants))

    def list_control_heads(self) -> tuple[str, ...]:
        """Returns the parents of a dense post."""
        return self.list_heads(post.id for post in self.list_posts(self.feed) if post.kind not in CONTENT_KINDS)

    def list_members(self) -> list[str]:
        """Returns every identity that has ever had a grant."""
        subjects = (subject for tangle, subject in self.authority.grants if tangle == self.feed)
        return [subject for subject in subjects if self.authority.list_grants(self.feed, subject, self.held)]

    def list_admin_grants(self) -> list[Grant]:
        grants = (grant for name in self.list_members() for grant in self.authority.grants[self.feed, name])
        return [grant for grant in grants if grant.rank >= ADMIN and grant.post.id in self.held]

    def select_role_proof(self, identity: str) -> Grant | None:
        """Returns a live grant of the highest role. Below admin, it is the one with the smallest past."""
        grants = self.authority.list_live_grants(self.feed, identity, self.held)
        if admin_grants := [grant for grant in grants if grant.rank >= ADMIN]:
            return self.select_admin_grant(admin_grants)
        return min(grants, key=lambda grant: (-grant.rank, len(self.authority.get_past(grant.post))), default=None)

    def select_admin_grant(self, grants: list[Grant]) -> Grant:
        """As in format 1: the owner's newest, or else the first received. Its chain decides who has seniority."""
        authority, owner = self.authority, self.replica.posts[self.feed].identity
        owner_grants = [grant for grant in grants if grant.post.identity == owner]

        def get_recency(grant: Grant) -> tuple[bool, int]:
            key_grant = authority.get_key_grant(grant.post)
            pasts = (authority.get_past(other.post) for other in owner_grants)
            return not any(authority.is_cancelled(key_grant, past) for past in pasts), grant.post.order

        return max(reversed(owner_grants), key=get_recency, default=grants[0])

    def add_cancellers(self, cited: list[str], grants: Iterable[Grant]) -> list[str]:
        """Extends cited until its history cancels each of grants that held cancels."""
        authority = self.authority
        history = authority.get_history(cited)
        for grant in grants:
            cancellers = authority.list_cancellers(grant, self.held)
            if cancellers and not any(post.id in history for post in cancellers):
                cited = [*cited, min(cancellers, key=lambda post: len(authority.get_past(post))).id]
                history = authority.get_history(cited)
        return cited

    def list_timely_revocations(self, post: Post) -> list[Post]:
        """Returns the revocations that end a proof of post and are not late. A backdated one displaces nothing."""
        revocations = self.authority.list_ending_revocations(post, self.held) if post.role_proof else []
        return [other for other in revocations if not self.authority.is_late(other, self.held)]

    def is_dropped(self, post: Post) -> bool:
        return any(not self.authority.has_seen_post(other, post) for other in self.list_timely_revocations(post))

    def list_admin_revocations(self) -> list[str]:
        """Returns the revocations about admins. A dropped one is included only if a dead grant needs it."""
        authority, grants = self.authority, self.list_admin_grants()
        cited = []
        for name in dict.fromkeys(grant.subject for grant in grants if not self.is_dropped(grant.post)):
            is_live = authority.get_rank(self.feed, name, self.held) >= ADMIN
            for post in authority.list_revocations(self.feed, name, self.held):
                is_needed = is_live or authority.get_role_grant(post).rank >= ADMIN
                if post.kind == "key_notice" and not is_live:
                    is_needed &= all(other.kind != "revoke" for other in self.list_timely_revocations(post))
                if is_needed and not self.is_dropped(post):
                    cited.append(post.id)
        cited = self.select_within_budget(cited)
        extended = self.add_cancellers(cited, grants)
        return cited if extended == cited else self.select_within_budget(extended)

    def list_appointers(self, grant: Grant) -> list[str]:
        """Returns the subjects along the proof chain of grant, from the owner's appointee down. The owner has none."""
        if grant.post.role_proof is None:
            return []
        if grant.post.seniors:
            return [CONVERTED_APPOINTER, grant.subject]
        return [*self.list_appointers(self.authority.get_role_grant(grant.post)), grant.subject]

    def select_within_budget(self, candidates: list[str], cited: Iterable[str] = ()) -> list[str]:
        """Charges what each candidate adds to the history of cited to the owner's appointee above its author.

        Dropped candidates have separate budgets, and live keys come first, so a revoked key displaces nothing.
        """
        authority, chains = self.authority, dict[str, list[str]]()
        for post in (authority.posts[post_id] for post_id in candidates):
            proof = authority.get_role_grant(post) if post.role_proof else self.select_role_proof(post.identity)
            chains[post.id] = self.list_appointers(proof) if proof else [post.identity]

        def get_priority(post: Post) -> tuple[int, bool, bool, int]:
            is_key_dead = authority.is_cancelled(authority.get_key_grant(post), self.held)
            return len(chains[post.id]), is_key_dead, post.kind != "revoke", authority.get_history_size(post)

        history, totals, selected = set(authority.get_history(cited)), Counter[tuple[object, ...]](), set()
        for post in sorted((authority.posts[post_id] for post_id in chains), key=get_priority):
            added, account = (
                (authority.get_past(post) | {post.id}) - history,
                (self.is_dropped(post), *chains[post.id][:1]),
            )
            size = sum(compute_size(authority.posts[post_id]) for post_id in added)
            if totals[account] + size <= CITATION_BUDGET * (OWNER_BUDGET_FACTOR if account == OWNER_ACCOUNT else 1):
                totals[account] += size
                history |= added
                selected.add(post.id)
        return [post_id for post_id in candidates if post_id in selected]

    def list_admin_key_revocations(self, cited: tuple[str, ...]) -> tuple[str, ...]:
        """Returns the revoke_key posts that cancel the live admins' dead keys, where the history of cited does not."""
        grants = (grant for grant in self.list_admin_grants() if not self.authority.is_cancelled(grant, self.held))
        keys = [key for name in dict.fromkeys(grant.subject for grant in grants) for key in self.list_key_grants(name)]
        return self.list_heads(self.select_within_budget(self.add_cancellers(list(cited), keys)[len(cited) :], cited))

    def add_summary(self, cited: list[str]) -> list[str]:
        """Adds the control_merge of a live admin that replaces the most heads and adds no other feed post."""
        authority, heads = self.authority, set(self.list_heads(cited))
        history = authority.get_history(heads)
        summaries = [
            post
            for post in self.list_posts(self.feed)
            if post.kind == "control_merge"
            and history.issuperset(post.parents)
            and len(heads.intersection(post.parents)) > 1
            and authority.get_role_grant(post).rank >= ADMIN
            and authority.get_key_grant(post).rank > APP
            and all(authority.posts[link].tangle == post.identity for link in post.links)
            and not authority.list_ending_revocations(post, self.held)
        ]
        summaries.sort(key=lambda post: -len(heads.intersection(post.parents)))
        best = next((post for post in summaries if self.select_within_budget([post.id], heads)), None)
        return [*cited, best.id] if best else cited

    def list_earlier_removals(self, subject: str, cited: tuple[str, ...]) -> list[str]:
        """Returns the revoke posts that a grant of subject cites: all but the late ones that R2 ignores anyway."""
        authority = self.authority
        past = authority.get_history(cited + self.list_admin_key_revocations(cited))
        return [
            post.id
            for post in authority.list_revocations(self.feed, subject, self.held)
            if post.kind == "revoke"
            and (authority.has_live_proofs(post, past) or not authority.is_late(post, self.held))
        ]

    def select_parents(self, post: Post) -> tuple[str, ...]:
        """Returns the parents of post, whose other fields are set."""
        authority, proof = self.authority, self.authority.get_role_grant(post)
        # If a held revocation cancels the proof, the post comes out rejected, and the device refuses to sign it.
        cited = [proof.post.id, *(other.id for other in authority.list_cancellers(proof, self.held))]
        grants = [grant for name in post.subjects for grant in authority.list_grants(self.feed, name, self.held)]
        if post.adopted:
            cited.append(post.adopted)
        if post.kind == "revoke":
            cheapest = sorted(grants, key=lambda grant: len(authority.get_past(grant.post)))[:1]
            cited += [grant.post.id for grant in cheapest]
            cited = self.add_cancellers(cited, (grant for grant in grants if not authority.has_seniority(post, grant)))
        elif post.kind != "key_notice":
            cited += self.list_admin_revocations()
        if post.kind == "grant":
            cited += self.list_earlier_removals(post.subjects[0], (*cited, *post.links))
        heads = self.list_heads(self.add_summary(cited) if post.kind in ("grant", *CONTENT_KINDS) else cited)
        return tuple(dict.fromkeys([post.adopted, *heads])) if post.adopted else heads

    def is_compact(self, revocation: Post, identity: str, entry_count: int) -> bool:
        """Whether revocation adds at most entry_count posts to a past, besides those that concern identity anyway."""
        authority, proof = self.authority, self.select_role_proof(identity)
        known = authority.get_history([*self.select_log_heads(identity), *([proof.post.id] if proof else [])])
        return len(authority.get_history([revocation.id]) - known) <= entry_count

    def create_seen_list(self, identity: str, is_notice: bool, dropped_ids: History = frozenset()) -> SeenList:
        """Returns what a revocation about identity lists: only posts that this device has verified."""
        authority = self.authority
        posts = [post for post in self.list_posts(self.feed) if post.identity == identity and post.role_proof]
        runs = extend_runs(self.evicted_runs, (post for post in posts if post.kind in CONTENT_KINDS))
        keys = {run.key for run in runs if run.identity == identity} | {post.key for post in posts}
        keys = {key for key in keys if not (is_notice and authority.get_rank(identity, key, self.held))}
        spans = [run.to_span() for run in runs if run.key in keys]
        is_admin = any(grant.subject == identity for grant in self.list_admin_grants())
        kept = [post.id for post in posts if is_admin and post.key in keys and post.kind in KEPT_KINDS]
        kept = [post_id for post_id in kept if post_id not in dropped_ids]
        adopted, inherited = None, set[str | Span]()
        for earlier in authority.list_revocations(self.feed, identity, self.held):
            entries = set[str | Span]().union(*(p.kept + p.spans for p in authority.list_adopted_posts(earlier)))
            is_verified = entries <= {*kept, *spans}
            if not is_verified or len(entries) < max(1, len(inherited)) or authority.is_late(earlier, self.held):
                continue
            if dropped_ids.isdisjoint(authority.get_past(earlier)) and self.is_compact(earlier, identity, len(entries)):
                adopted, inherited = earlier.id, entries
        return SeenList(
            tuple(post_id for post_id in kept if post_id not in inherited),
            tuple(span for span in spans if span not in inherited),
            adopted,
        )
