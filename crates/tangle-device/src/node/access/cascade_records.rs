//! Signs and reads the records of cascades, and evaluates them in a feed.
//!
//! A record is an `identity_merge`, so it reaches all of the person's devices, and other admins once a feed links it.

use std::collections::BTreeMap;

use tangle_core::limits::MAX_SUBJECTS;
use tangle_core::{
    CascadeInputs, CascadePlan, CascadeRecord, Composition, Graph, IdentityId, Kind, PostId, PublicKey, TangleId,
};
use tangle_sync::Time;

use super::conversion::{PartnerInputs, compute_partner_inputs};
use crate::Result;
use crate::error::log_failure;
use crate::node::Context;
use crate::node::identity::decode_cascade_record;
use crate::node::invite::index_invited_grants;
use crate::node::values::Table;
use crate::profile::ProfileRecord;

/// By revoked key: the key with which this device ran a cascade against it.
const LOCAL_KEY_CASCADES: Table<PublicKey> = Table::new("key-cascade/1/");
/// By feed: the first `revoke` of each cascade that the previous release ran without a record, and the admins that it named.
const UNRECORDED_ADMIN_CASCADES: Table<Vec<(PostId, Vec<IdentityId>)>> = Table::new("admin-cascade/1/");

/// Returns the subjects of a command of this device.
pub(super) fn create_request(context: &Context, keys: &[PublicKey], admins: &[IdentityId]) -> CascadeRecord {
    CascadeRecord {
        id: PostId([0; 32]),
        identity: context.identity.id,
        signer: context.key,
        keys: keys.to_vec(),
        admins: admins.to_vec(),
        endorsed_ids: Vec::new(),
        is_local: true,
    }
}

/// Composes the record of `request`. Without `is_cascading` it only endorses, and is `None` if there is nothing to endorse.
pub(super) fn compose_record(
    context: &mut Context,
    now: Time,
    request: &CascadeRecord,
    is_cascading: bool,
) -> Result<Option<Composition>> {
    let identity = &context.identity;
    let endorsed_ids = identity.log.list_endorsed_records(&identity.cascade_records, request, is_cascading);
    if request.keys.is_empty() && request.admins.is_empty() || !is_cascading && endorsed_ids.is_empty() {
        return Ok(None);
    }
    if request.keys.len() > MAX_SUBJECTS {
        let (identity_count, limit) = (request.keys.len(), MAX_SUBJECTS);
        return Err(crate::error::AccessError::TooManyIdentities { identity_count, limit }.into());
    }
    let cascade_keys = request.keys.iter().filter(|_| is_cascading).map(PublicKey::to_string).collect();
    let body = ProfileRecord { cascade_keys, endorsed_cascades: Some(endorsed_ids), ..Default::default() }.encode();
    let compose =
        |composer: &mut tangle_core::Composer, _: &Graph| composer.compose_identity_post(Kind::IdentityMerge, body);
    context.compose_posts(now, context.identity.id, None, compose).map(Some)
}

/// Calls `compose` as if the identity log had `record`, so that the composed posts link it. Nothing is stored.
pub(super) fn compose_after_record<T>(
    context: &mut Context,
    record: Option<&Composition>,
    compose: impl FnOnce(&mut Context) -> T,
) -> T {
    let Some(record) = record else { return compose(context) };
    let previous_log = context.identity.log.clone();
    context.identity.log.insert(record.posts.clone());
    let result = compose(context);
    context.identity.log = previous_log;
    result
}

/// Remembers that the person has started the cascade against `keys` on this device.
pub(super) fn mark_local_cascade(context: &mut Context, keys: &[PublicKey]) {
    keys.iter().for_each(|key| LOCAL_KEY_CASCADES.put(context.engine.get_store_mut(), &key.0, &context.key));
}

/// The person's records. A thief controls their number and that of the feeds, so one value serves all feeds.
pub(super) struct OwnRecords(Vec<CascadeRecord>);

impl OwnRecords {
    pub fn load(context: &Context) -> Self {
        let local_signers = BTreeMap::from_iter(LOCAL_KEY_CASCADES.list(context.get_store()));
        let (mut records, mut unrecorded_keys) = (context.identity.cascade_records.clone(), local_signers.clone());
        for record in &mut records {
            record.is_local = record.keys.iter().all(|key| local_signers.get(&key.0) == Some(&record.signer));
            record.keys.iter().filter(|_| record.is_local).for_each(|key| _ = unrecorded_keys.remove(&key.0));
        }
        // The previous release went on if it could not sign the record.
        let create_record = |(key, signer)| CascadeRecord {
            id: PostId(key),
            signer,
            ..create_request(context, &[PublicKey(key)], &[])
        };
        records.extend(unrecorded_keys.into_iter().map(create_record));
        Self(records)
    }

    /// Tells whether [`load`](Self::load) or `feed` has a record.
    pub fn is_any_stored(context: &Context, feed: &TangleId) -> bool {
        !context.identity.cascade_records.is_empty()
            || UNRECORDED_ADMIN_CASCADES.get(context.get_store(), &feed.0).is_some()
            || !LOCAL_KEY_CASCADES.list(context.get_store()).is_empty()
    }

    /// Tells whether `key` signed the record `id`. Only this device knows a cascade without a record.
    pub fn is_signed_by(&self, id: &PostId, key: &PublicKey) -> bool {
        self.0.iter().find(|record| record.id == *id).is_none_or(|record| record.signer == *key)
    }

    /// Calls `read` with the plan for `request` in `feed`, and with the feed's graph.
    pub fn evaluate_feed<T>(
        &self,
        context: &mut Context,
        feed: TangleId,
        request: Option<&CascadeRecord>,
        read: impl Fn(&CascadePlan, &Graph) -> T,
    ) -> Result<T> {
        let inputs = compute_partner_inputs(context, feed, |context, tangle, inputs| {
            self.evaluate_tangle(context, (tangle, inputs), request, |plan, _| plan.compute_grant_origins())
        })?;
        self.evaluate_tangle(context, (feed, &inputs), request, read)
    }

    fn evaluate_tangle<T>(
        &self,
        context: &mut Context,
        (feed, PartnerInputs { inherited_grants, partner_origins }): (TangleId, &PartnerInputs),
        request: Option<&CascadeRecord>,
        read: impl Fn(&CascadePlan, &Graph) -> T,
    ) -> Result<T> {
        // An unreadable announcement does not prevent a revocation.
        let invited_grants = match index_invited_grants(context.get_store_mut(), feed) {
            Err(error) if error.is_loading() => return Err(error),
            result => log_failure("read the invites of a feed", result).unwrap_or_default(),
        };
        let unrecorded = UNRECORDED_ADMIN_CASCADES.get(context.get_store(), &feed.0).unwrap_or_default().into_iter();
        let unrecorded = Vec::from_iter(
            unrecorded.map(|(id, admins)| CascadeRecord { id, ..create_request(context, &[], &admins) }),
        );
        let identity_log = &context.identity.log;
        Ok(context.engine.get_store_mut().read_uncommitted_graph(&feed, |graph| {
            let other_admins = graph.list_all_time_admins().into_iter().filter(|admin| *admin != identity_log.tangle());
            let posts = other_admins.flat_map(|admin| graph.iterate_identity_posts(&admin));
            let other_records = Vec::from_iter(posts.filter_map(decode_cascade_record));
            let records = &Vec::from_iter(other_records.iter().chain(&unrecorded).chain(&self.0));
            let invited_grants = &invited_grants;
            let inputs =
                CascadeInputs { identity_log, records, invited_grants, inherited_grants, partner_origins, request };
            read(&graph.plan_cascades(inputs), graph)
        })?)
    }
}
