"""Which epoch a writer with partial evidence may use, and to whom it seals a new one."""

from posts import CONTENT_KINDS, Post
from replica import Replica


def is_epoch_usable(replica: Replica, epoch: Post, post: Post) -> bool:
    """Whether post may be encrypted under epoch. An unverified skeleton counts as if it were a valid revocation."""
    unseen = (replica.posts[other] for other in replica.graph.get_past(post) - replica.graph.get_past(epoch))
    kinds = ("revoke", "key_notice", "key_link", "revoke_key")
    return replica.is_valid(epoch) and not any(other.kind in kinds for other in unseen)


def list_recipient_keys(replica: Replica, epoch: Post) -> set[str]:
    """Returns the live keys of those members whose evidence the rotator holds. The other members have a gap."""
    assert epoch.kind in CONTENT_KINDS, f"epoch {epoch.id} has kind {epoch.kind}, expected merge"
    authority, past = replica.authority, replica.graph.get_past(epoch)
    keys = set()
    for member in [subject for tangle, subject in authority.grants if tangle == epoch.tangle]:
        evidence = replica.graph.find_evidence(epoch, [member])
        is_decided = not evidence.is_incomplete and evidence.signatures <= replica.signed_ids
        if is_decided and authority.get_rank(epoch.tangle, member, past):
            known_keys = [key for tangle, key in authority.grants if tangle == member]
            keys |= {key for key in known_keys if authority.get_rank(member, key, past)}
    return keys
