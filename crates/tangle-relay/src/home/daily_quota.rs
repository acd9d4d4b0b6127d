//! Daily quotas for the posts that need no right to write, and for the ancestors of revocations.
//!
//! Every member stores a reader's posts and the identity logs that a feed links, so these get far less than the
//! storage quota. Revocation uploads have buckets of their own, which ordinary uploads cannot empty.

use std::collections::BTreeSet;
use std::time::Duration;

use foldhash::HashMap;
use smallvec::SmallVec;
use tangle_core::encryption::KeyPost;
use tangle_core::{Graph, IdentityId, Kind, Post, PostId, Role, TangleId};
use tangle_sync::{Rate, Refusal, RefusalCode, TokenBucket};

use super::admission::{Account, Uploader, estimate_stored_bytes};
use crate::limits::{
    DAY, IDENTITY_POST_BYTES_PER_DAY, IDENTITY_QUOTA_FACTOR, OVERLOAD_RETRY_DELAY, READER_POST_BYTES_PER_DAY,
    REVOCATION_IDENTITY_POST_BYTES_PER_DAY, REVOCATION_OTHER_POST_BYTES_PER_DAY, REVOCATION_READER_POST_BYTES_PER_DAY,
};

/// An upper bound of a member's part of an epoch's announcement, with envelopes for the identity and for one app.
const ANNOUNCEMENT_BYTES_PER_MEMBER: u64 = 256;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum PostClass {
    /// Feed posts under a `reader` grant.
    Reader,
    Identity,
    Other,
}

impl PostClass {
    const ALL: [Self; 3] = [Self::Reader, Self::Identity, Self::Other];

    fn get_daily_bytes(self, is_revocation_upload: bool) -> Option<u64> {
        match (self, is_revocation_upload) {
            (Self::Reader, false) => Some(READER_POST_BYTES_PER_DAY),
            (Self::Reader, true) => Some(REVOCATION_READER_POST_BYTES_PER_DAY),
            (Self::Identity, false) => Some(IDENTITY_POST_BYTES_PER_DAY),
            (Self::Identity, true) => Some(REVOCATION_IDENTITY_POST_BYTES_PER_DAY),
            (Self::Other, false) => None,
            (Self::Other, true) => Some(REVOCATION_OTHER_POST_BYTES_PER_DAY),
        }
    }

    fn get_description(self) -> &'static str {
        match self {
            Self::Reader => "posts by readers",
            Self::Identity => "identity posts",
            Self::Other => "ancestors of revocations",
        }
    }
}

/// The first announcement of an epoch by a reader in an upload. A revocation makes the next encrypting device announce one,
/// whose size depends on the feed, so each revocation gives one announcement room beside the readers' quota.
#[derive(Clone, Copy)]
struct Announcement {
    revocation: PostId,
    byte_count: u64,
    limit: u64,
}

impl Announcement {
    /// Returns `None` unless `post` is one. Readers cannot make room by revoking their own keys.
    fn describe(graph: &Graph, post: &Post, byte_count: u64) -> Option<Self> {
        KeyPost::decode(post.body().bytes_or_empty())?.get_announcement()?;
        let revocation = graph.find_last_revocation()?;
        let limit = u64::from(graph.get_granted_identity_count()) * ANNOUNCEMENT_BYTES_PER_MEMBER;
        (matches!(revocation.kind(), Kind::Revoke { .. })
            || graph.get_role(&revocation.identity()) >= Some(Role::Writer))
        .then(|| Self { revocation: revocation.id(), byte_count, limit })
    }
}

/// Tells whether `identity` could get more into the feed by its identity posts than by its own uploads. Those of an identity
/// that has never had a role stay held until an admin's grant links them.
fn is_restricted_identity(graph: &Graph, identity: &IdentityId) -> bool {
    graph.get_role(identity) < Some(Role::Writer) && !graph.list_role_changes(identity).is_empty()
}

/// The size of an upload's new posts.
#[derive(Default)]
pub(super) struct UploadSize {
    bytes_by_class: [u64; PostClass::ALL.len()],
    /// The class in which all uploaders who are no members of the tangle share one quota, as identities cost nothing.
    shared_class: Option<PostClass>,
    /// It is part of [`PostClass::Reader`].
    announcement: Option<Announcement>,
    /// The part of the size that is other people's feed posts.
    pub carried_bytes: u64,
}

impl UploadSize {
    /// The posts `logged_ids` have passed the quota of the uploader's identity log, and count like content.
    pub fn measure(graph: &Graph, uploader: &IdentityId, posts: &[Post], logged_ids: &BTreeSet<PostId>) -> Self {
        let (tangle, role) = (graph.tangle(), graph.get_role(uploader));
        let mut size = Self::default();
        if role.is_none() && tangle != *uploader {
            size.shared_class = Some(if graph.is_identity_log() { PostClass::Identity } else { PostClass::Reader });
        }
        // A writer could as well upload content, and may carry the history of many people.
        let is_restricted = graph.is_feed() && role < Some(Role::Writer);
        let is_reader_post = |post: &Post| {
            let proof = post.header().role_proof.and_then(|id| graph.get_control_post(graph.get_index(&id)?));
            proof.is_some_and(|proof| matches!(proof.kind(), Kind::Grant { role: Role::Reader, .. }))
        };
        for post in graph.list_new_posts(posts) {
            let (mut byte_count, previous_bytes) = (estimate_stored_bytes(post) as u64, size.sum_bytes());
            let class = if !post.kind().is_in_identity_log() {
                if is_restricted && is_reader_post(post) { PostClass::Reader } else { PostClass::Other }
            } else if post.tangle() == tangle {
                let is_by_recovery_key = post.header().key_proof.is_none_or(|proof| proof == tangle);
                if is_by_recovery_key { PostClass::Other } else { PostClass::Identity }
            } else if logged_ids.contains(&post.id()) && role.is_some() {
                PostClass::Other
            } else if is_restricted && (post.tangle() == *uploader || is_restricted_identity(graph, &post.tangle())) {
                let body_bytes = post.body().bytes_or_empty().len() as u64;
                size.bytes_by_class[PostClass::Reader as usize] += body_bytes;
                byte_count -= body_bytes;
                PostClass::Identity
            } else if post.tangle() == *uploader {
                PostClass::Identity
            } else {
                PostClass::Other
            };
            size.bytes_by_class[class as usize] += byte_count;
            // Bodies and parts that follow later count against the storage quota alone, so here they count with their
            // declared size.
            if post.body().is_detached() && class != PostClass::Other {
                size.bytes_by_class[class as usize] += post.body().len() as u64;
            }
            if let Some(root) = post.get_parts_root().filter(|_| post.tangle() == tangle) {
                let carried_bytes = post.count_slice_bytes() as u64;
                let declared_bytes = if class == PostClass::Other { 0 } else { root.get_max_total_bytes() };
                size.bytes_by_class[class as usize] += carried_bytes.max(declared_bytes);
            }
            if class == PostClass::Reader && size.announcement.is_none() {
                size.announcement = Announcement::describe(graph, post, size.sum_bytes() - previous_bytes);
            }
            if !post.kind().is_in_identity_log() && post.identity() != *uploader {
                size.carried_bytes += size.sum_bytes() - previous_bytes;
            }
        }
        size
    }

    pub fn sum_bytes(&self) -> u64 {
        self.bytes_by_class.iter().sum()
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Share {
    Account(Account),
    SumOfRootDevices,
    SumOfOtherAccounts,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct BucketKey {
    /// `None` for a quota that covers all tangles.
    tangle: Option<TangleId>,
    /// `None` for the quota that non-members share.
    identity: Option<IdentityId>,
    share: Share,
    class: PostClass,
    is_revocation_upload: bool,
    /// Present for the room that this revocation gives to an [`Announcement`].
    revocation: Option<PostId>,
}

#[derive(Default)]
pub(super) struct DailyQuotas {
    buckets: HashMap<BucketKey, TokenBucket>,
}

/// The buckets after an upload that [`DailyQuotas::prepare_charge`] admits.
pub(super) struct Charge {
    time: Duration,
    buckets: SmallVec<[(BucketKey, TokenBucket); 2]>,
}

impl DailyQuotas {
    pub fn prepare_charge(
        &self,
        now: Duration,
        (tangle, uploader): (&TangleId, &Uploader),
        size: &UploadSize,
        is_revocation_upload: bool,
    ) -> Result<Charge, Refusal> {
        let mut charge = Charge { time: now, buckets: SmallVec::new() };
        let create_key = |class| BucketKey {
            tangle: (class != PostClass::Other).then_some(*tangle),
            identity: (size.shared_class != Some(class)).then_some(uploader.identity),
            share: Share::Account(uploader.account),
            class,
            is_revocation_upload,
            revocation: None,
        };
        let mut bytes_by_class = size.bytes_by_class;
        if let Some(Announcement { revocation, byte_count, limit }) = size.announcement
            && let key = (BucketKey { revocation: Some(revocation), ..create_key(PostClass::Reader) })
            && let Ok(buckets) = self.charge_buckets(now, key, byte_count, limit)
        {
            charge.buckets.extend(buckets);
            bytes_by_class[PostClass::Reader as usize] -= byte_count;
        }
        for (class, byte_count) in PostClass::ALL.into_iter().zip(bytes_by_class) {
            let Some(limit) = class.get_daily_bytes(is_revocation_upload).filter(|_| byte_count > 0) else { continue };
            charge.buckets.extend(self.charge_buckets(now, create_key(class), byte_count, limit)?);
        }
        Ok(charge)
    }

    /// Returns the bucket of the account's `key` and that of its identity, each after taking `byte_count`.
    fn charge_buckets(
        &self,
        now: Duration,
        key: BucketKey,
        byte_count: u64,
        limit: u64,
    ) -> Result<[(BucketKey, TokenBucket); 2], Refusal> {
        let sum = match key.share {
            Share::Account(Account::RootDevice(_)) if key.identity.is_some() => Share::SumOfRootDevices,
            _ => Share::SumOfOtherAccounts,
        };
        let charge_bucket = |key: BucketKey, limit: u64| {
            let mut bucket = self.buckets.get(&key).copied().unwrap_or_default();
            // The smaller burst keeps the bucket out of debt, which other accounts would have to wait for.
            let rate =
                limit.checked_sub(byte_count).map(|burst_count| Rate { token_count: limit, period: DAY, burst_count });
            if let Err(delay) = rate.map_or(Err(DAY), |rate| bucket.take_tokens(byte_count, rate, now)) {
                let reason = format!(
                    "the upload exceeds the limit of {limit} bytes per day for {}",
                    key.class.get_description()
                );
                return Err(Refusal::new(RefusalCode::DailyQuota, reason, delay.max(OVERLOAD_RETRY_DELAY)));
            }
            Ok((key, bucket))
        };
        Ok([charge_bucket(key, limit)?, charge_bucket(BucketKey { share: sum, ..key }, limit * IDENTITY_QUOTA_FACTOR)?])
    }

    pub fn apply_charge(&mut self, charge: Charge) {
        // Most buckets are full again within seconds, so the table grows only for the others.
        if self.buckets.len() + charge.buckets.len() > self.buckets.capacity() {
            self.remove_full_buckets(charge.time);
            self.buckets.reserve(self.buckets.len() / 2);
        }
        self.buckets.extend(charge.buckets);
    }

    pub fn remove_full_buckets(&mut self, now: Duration) {
        self.buckets.retain(|_, bucket| !bucket.is_full(now));
    }
}
