//! Which uploads a home takes from devices: by the grace periods and the quotas of their uploaders.
//!
//! A refusal is not a verdict. The same posts are taken from a relay, or from a member with room in its quotas.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use tangle_core::limits::MAX_CLEAR_BODY_BYTES;
use tangle_core::{Graph, IdentityId, KeyLevel, Kind, Post, PostId, PublicKey, ReadAccess, TangleId};
use tangle_store::{Store, StoreError};
use tangle_sync::{ChannelId, Engine, Reader, Refusal, RefusalCode, Time, Upload};

use super::HOME_SOURCE;
use super::daily_quota::{DailyQuotas, UploadSize};
use super::evidence::ReceiptEvidence;
use super::grace_period::{Decision, GracePeriods};
use super::live_writers::{get_author, iterate_ancestors, list_admitting_posts};
use super::storage_quota::StorageQuota;
use crate::limits::{OVERLOAD_RETRY_DELAY, POLICY_RETRY_DELAY, RelayLimits};
use crate::policy::{NetworkPolicy, list_granters};

/// What a post counts against a quota beyond its body, references and subjects.
const POST_OVERHEAD_BYTES: usize = 160;

/// The clock and the limits that a decision uses.
pub(super) type Policy<'a> = (Time, &'a RelayLimits);

/// A share of an identity's quotas. Any device can add app keys, so those have one share together.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Account {
    Device(PublicKey),
    /// A device that the recovery key added. The other accounts cannot use up its share.
    RootDevice(PublicKey),
    AppKeys,
    RevokedKeys,
}

pub(super) struct Uploader {
    pub identity: IdentityId,
    pub key: PublicKey,
    pub account: Account,
}

impl Uploader {
    /// Returns `None` for a relay.
    fn from_reader(reader: &Reader) -> Option<Self> {
        let (identity, key, account) = match reader {
            Reader::Relay => return None,
            Reader::Key(app) | Reader::UnconfirmedKey(app) if app.level == KeyLevel::App => {
                (app.identity, app.key, Account::AppKeys)
            }
            Reader::Key(device) | Reader::UnconfirmedKey(device) if device.is_added_by_recovery_key => {
                (device.identity, device.key, Account::RootDevice(device.key))
            }
            Reader::Key(device) | Reader::UnconfirmedKey(device) => {
                (device.identity, device.key, Account::Device(device.key))
            }
            Reader::RevokedKey { identity, key } => (*identity, *key, Account::RevokedKeys),
        };
        Some(Self { identity, key, account })
    }
}

pub(crate) struct Admission {
    pub network_policy: NetworkPolicy,
    pub(super) evidence: ReceiptEvidence,
    grace_periods: GracePeriods,
    storage_quota: StorageQuota,
    daily_quotas: DailyQuotas,
    /// The channels on which posts were acknowledged but omitted, by tangle and by the identity whose grant would admit
    /// those. `None` stands for any identity.
    omitting_channels: BTreeMap<(TangleId, Option<IdentityId>), BTreeSet<ChannelId>>,
    /// Those on which a whole upload has ended that way.
    incomplete_channels: BTreeSet<ChannelId>,
    /// Those whose omitted posts have become admissible. They send the posts again only on new channels.
    pub(super) outdated_channels: Vec<(TangleId, ChannelId)>,
}

impl Admission {
    pub(super) fn load(store: &mut Store) -> Self {
        Self {
            network_policy: NetworkPolicy::load(store),
            evidence: ReceiptEvidence::default(),
            grace_periods: GracePeriods::default(),
            storage_quota: StorageQuota::default(),
            daily_quotas: DailyQuotas::default(),
            omitting_channels: BTreeMap::new(),
            incomplete_channels: BTreeSet::new(),
            outdated_channels: Vec::new(),
        }
    }

    /// Refuses a device of a blocked identity, and any device in a blocked feed.
    pub fn check_blocks(&self, store: &Store, reader: &Reader, tangle: &TangleId) -> Result<(), Refusal> {
        let Some(uploader) = Uploader::from_reader(reader) else { return Ok(()) };
        self.network_policy.check_blocks(store, &uploader.identity, tangle)
    }

    pub fn admit_upload(&mut self, store: &mut Store, policy: Policy, upload: &mut Upload) -> Result<(), Refusal> {
        let Some(uploader) = Uploader::from_reader(upload.uploader) else { return Ok(()) };
        self.network_policy.check_blocks(store, &uploader.identity, upload.tangle)?;
        if upload.body_bytes > 0 {
            // Their headers have passed the other checks.
            return self.charge_storage(store, policy.1, (&uploader, upload), (upload.body_bytes, 0), false);
        }
        let is_member = store.read_uncommitted_graph(upload.tangle, |graph| {
            matches!(upload.uploader, Reader::Key(principal) | Reader::UnconfirmedKey(principal) if uploader.identity == *upload.tangle
                || graph.get_role(&uploader.identity).is_some() && graph.get_read_access(principal) == ReadAccess::Full)
        });
        match is_member.map_err(convert_store_error)? {
            true => self.charge_upload(store, policy, &uploader, upload),
            false => self.admit_from_non_member(store, policy, &uploader, upload),
        }
    }

    /// Acts on the grants and key revocations among the committed entries `range`.
    pub(super) fn handle_commit(
        &mut self,
        store: &mut Store,
        policy: Policy,
        tangle: &TangleId,
        range: Range<u32>,
    ) -> Result<(), StoreError> {
        let (grants, has_key_revocation) = store.read_graph(tangle, |graph| {
            let (mut grants, mut has_key_revocation) = (Vec::new(), false);
            for post in graph.iterate_control_posts(range.start..range.end.min(graph.len())) {
                match post.kind() {
                    Kind::Grant { .. } => grants.push(post.clone()),
                    Kind::RevokeKey { .. } => has_key_revocation |= post.tangle() == *tangle,
                    _ => {}
                }
            }
            (grants, has_key_revocation)
        })?;
        if has_key_revocation {
            let byte_count = self.storage_quota.release_revoked_keys(store, policy.1.identity_storage_bytes, tangle)?;
            self.network_policy.release_revoked_bytes(store, policy.1, tangle, byte_count);
        }
        for grant in &grants {
            let Kind::Grant { identities, .. } = grant.kind() else { continue };
            self.network_policy.handle_grant(store, policy.1, tangle, (&grant.identity(), identities))?;
            let subjects = identities.iter().copied().map(Some).chain([None]);
            let channels = subjects.filter_map(|subject| self.omitting_channels.remove(&(*tangle, subject)));
            self.outdated_channels.extend(channels.flatten().map(|channel| (*tangle, channel)));
        }
        if grants.is_empty() { Ok(()) } else { self.grace_periods.handle_grant(store, policy, tangle, &grants) }
    }

    pub(super) fn handle_tick(&mut self, store: &mut Store, policy: Policy) {
        self.evidence.remove_expired_uploaders(policy.0.monotonic);
        self.grace_periods.handle_tick(store, policy);
    }

    pub(super) fn remove_expired_state(&mut self, engine: &Engine, now: Duration) {
        self.omitting_channels.retain(|_, channels| {
            channels.retain(|channel| engine.get_tangle(*channel).is_some());
            !channels.is_empty()
        });
        self.incomplete_channels.retain(|channel| engine.get_tangle(*channel).is_some());
        self.network_policy.remove_expired_state(engine);
        self.storage_quota.trim_counters();
        self.daily_quotas.remove_full_buckets(now);
    }

    /// Takes all but the posts of keys that can no longer write, and their descendants. Those need the uploader's grace
    /// period, a receipt, one of its final heads, or a descendant by a live writer.
    fn admit_from_non_member(
        &mut self,
        store: &mut Store,
        policy: Policy,
        uploader: &Uploader,
        upload: &mut Upload,
    ) -> Result<(), Refusal> {
        let (tangle, decision) = (upload.tangle, self.grace_periods.check_upload(store, policy, uploader, upload));
        let is_incomplete = self.incomplete_channels.contains(&upload.channel);
        let (authors, final_heads) = match decision.map_err(convert_store_error)? {
            Decision::Admit if !is_incomplete && self.evidence.find_deferred_ids(&uploader.key, upload).is_none() => {
                return self.charge_upload(store, policy, uploader, upload);
            }
            Decision::Admit => Default::default(),
            Decision::RequireFinalHeads => {
                let reason =
                    "the uploader's key can no longer write here, so its upload must start with its final heads";
                return Err(Refusal::new(RefusalCode::FinalHeadsRequired, reason, Duration::ZERO));
            }
            Decision::Restrict { authors, final_heads } => (authors, final_heads),
        };
        // A parked read could not be repeated once the evidence is taken.
        measure_upload(store, &uploader.identity, upload, true).map_err(convert_store_error)?;
        let prefetch = |graph: &_| {
            _ = list_granters(graph, &uploader.identity);
            upload
                .posts
                .chunks(1)
                .for_each(|post| _ = UploadSize::measure(graph, &uploader.identity, post, &BTreeSet::new()))
        };
        store.read_uncommitted_graph(tangle, prefetch).map_err(convert_store_error)?;
        let deferred_ids = self.evidence.find_deferred_ids(&uploader.key, upload);
        let find_admitting_posts = |graph: &Graph| {
            let is_deferred = |id: &PostId| deferred_ids.is_some_and(|ids| ids.contains(id));
            let chunk_ids = BTreeSet::from_iter(upload.posts.iter().map(Post::id));
            let is_omitted = |id: &PostId| !chunk_ids.contains(id) && !is_deferred(id) && graph.get_index(id).is_none();
            let needs_omitted_posts =
                is_incomplete && !list_admitting_posts(graph, upload.posts, &authors, is_omitted).is_empty();
            (list_admitting_posts(graph, upload.posts, &authors, is_deferred), needs_omitted_posts)
        };
        let (admitting_ids, needs_omitted_posts) =
            store.read_uncommitted_graph(tangle, find_admitting_posts).map_err(convert_store_error)?;
        if needs_omitted_posts && self.incomplete_channels.remove(&upload.channel) {
            self.outdated_channels.push((*tangle, upload.channel));
        }
        let mut admitted = self.evidence.take_receipted_posts(&uploader.key, upload);
        let mut named = self.evidence.take_named_posts(&uploader.key, &final_heads, upload);
        named.extend(self.evidence.take_causal_past(&uploader.key, admitting_ids, upload));
        let new_posts = store.read_uncommitted_graph(tangle, |graph| {
            Vec::from_iter(graph.list_new_posts(upload.posts).into_iter().cloned())
        });
        let (mut refused_ids, refused) = (BTreeSet::new(), &mut Vec::new());
        let deferred_ids = self.evidence.find_deferred_ids(&uploader.key, upload);
        (*refused, *upload.posts) = new_posts.map_err(convert_store_error)?.into_iter().partition(|post| {
            let is_withheld = |id| refused_ids.contains(id) || deferred_ids.is_some_and(|ids| ids.contains(id));
            let is_refused = authors.contains(&get_author(post)) || iterate_ancestors(post).any(is_withheld);
            refused_ids.extend(is_refused.then(|| post.id()));
            is_refused
        });
        // No relay has had the named posts, so they count against the quotas.
        named.append(upload.posts);
        *upload.posts = named;
        self.charge_upload(store, policy, uploader, upload)?;
        admitted.append(upload.posts);
        if !refused.is_empty() {
            // A grant can give a role to the uploader, or to the author of a descendant.
            let has_descendants = refused.iter().any(|post| !authors.contains(&get_author(post)));
            let subject = (!has_descendants).then_some(uploader.identity);
            self.omitting_channels.entry((*tangle, subject)).or_default().insert(upload.channel);
        }
        let omitted = self.evidence.defer_posts(policy.0.monotonic, &uploader.key, upload, std::mem::take(refused));
        self.incomplete_channels.extend((upload.is_last && !omitted.is_empty()).then_some(upload.channel));
        // A refusal ends the channel's uploads, so other people's posts are only left out.
        if omitted.iter().all(|post| post.identity() != uploader.identity) {
            *upload.posts = admitted;
            return Ok(());
        }
        // The next attempt gets further into the stream.
        let retry_after = if admitted.is_empty() { POLICY_RETRY_DELAY } else { OVERLOAD_RETRY_DELAY };
        if !admitted.is_empty() {
            store.submit(*tangle, admitted, HOME_SOURCE).map_err(convert_store_error)?;
        }
        let reason = format!(
            "the key of a post or of its ancestor can no longer write here, and the uploader has no grace period of {} s \
             left; a current member can still pass the posts on",
            policy.1.grace_period_seconds
        );
        Err(Refusal::new(RefusalCode::GracePeriodEnded, reason, retry_after))
    }

    fn charge_upload(
        &mut self,
        store: &mut Store,
        (now, limits): Policy,
        uploader: &Uploader,
        upload: &Upload,
    ) -> Result<(), Refusal> {
        let is_bare_revocation = |post: &Post| post.kind().is_revocation() && post.body().len() <= MAX_CLEAR_BODY_BYTES;
        let is_revocation_upload = (upload.is_revocation_upload || upload.posts.iter().all(is_bare_revocation))
            && upload.uploader.may_revoke();
        let size =
            measure_upload(store, &uploader.identity, upload, is_revocation_upload).map_err(convert_store_error)?;
        let charge =
            self.daily_quotas.prepare_charge(now.monotonic, (upload.tangle, uploader), &size, is_revocation_upload)?;
        let byte_counts = (size.sum_bytes() - size.carried_bytes, size.carried_bytes);
        self.charge_storage(store, limits, (uploader, upload), byte_counts, is_revocation_upload)?;
        self.daily_quotas.apply_charge(charge);
        Ok(())
    }

    /// Charges the identity's own quota and the one that it shares with others, or neither.
    fn charge_storage(
        &mut self,
        store: &mut Store,
        limits: &RelayLimits,
        (uploader, upload): (&Uploader, &Upload),
        byte_counts: (u64, u64),
        is_revocation_upload: bool,
    ) -> Result<(), Refusal> {
        let payer = (&uploader.identity, is_revocation_upload.then_some(&uploader.key));
        let charge = self.network_policy.prepare_charge(store, limits, upload, payer, byte_counts)?;
        if !is_revocation_upload {
            let limit = limits.identity_storage_bytes;
            self.storage_quota.charge_upload(store, limit, (upload.tangle, uploader), byte_counts)?;
        }
        self.network_policy.apply_charge(store, charge);
        Ok(())
    }
}

fn measure_upload(
    store: &mut Store,
    uploader: &IdentityId,
    upload: &Upload,
    is_revocation_upload: bool,
) -> Result<UploadSize, StoreError> {
    // A key notice links all that a thief has added to the identity log, over any number of days.
    let mut logged_ids = BTreeSet::new();
    if is_revocation_upload && upload.posts.iter().any(|post| post.tangle() == *uploader) {
        let list_logged =
            |log: &Graph| upload.posts.iter().map(Post::id).filter(|id| log.get_index(id).is_some()).collect();
        logged_ids = store.read_graph(uploader, list_logged)?;
    }
    store.read_uncommitted_graph(upload.tangle, |graph| UploadSize::measure(graph, uploader, upload.posts, &logged_ids))
}

pub(crate) fn convert_store_error(error: StoreError) -> Refusal {
    Refusal::new(RefusalCode::StoreUnavailable, error.to_string(), OVERLOAD_RETRY_DELAY)
}

pub(super) fn estimate_stored_bytes(post: &Post) -> usize {
    POST_OVERHEAD_BYTES
        + post.body().bytes_or_empty().len()
        + size_of::<u32>() * (post.header().parents.len() + post.header().links.len())
        + size_of::<TangleId>() * post.header().count_list_entries()
}
