//! The requests for invites that need an admin's approval.
//!
//! Every admin's device stores them, and leaves them in their mailbox. The device on which an admin approves one answers it
//! like any other request, so the grant has that admin's signature. A decline is a post, so that all devices give it.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tangle_core::{IdentityId, PublicKey, Role, TangleId};
use tangle_store::Store;
use tangle_sync::Time;

use super::body::{InviteBody, InviteId, TAGS_PER_POST};
use super::mailbox::Route;
use super::policy::is_excluded;
use super::record::InviteRecord;
use super::reservations::compute_person_tag;
use crate::error::ModerationError;
use crate::limits::MAX_JOIN_APPLICATIONS;
use crate::node::values::{Table, encode_record};
use crate::node::{Context, DeviceNode};
use crate::view::limits::MAX_SHOWN_NAME_CHARACTERS;
use crate::{InviteState, JoinApplication, Result};

const APPLICATIONS: Table<Application> = Table::new("join-application/1/");
/// Nobody checks a name, so each is shown with this many characters of the identity.
const ID_PREFIX_LENGTH: usize = 6;

type ApplicationKey = (InviteId, IdentityId);

#[derive(Serialize, Deserialize)]
pub(super) struct Application {
    pub key: ApplicationKey,
    pub name: String,
    pub reply_key: PublicKey,
    /// The sealed request.
    pub message: Bytes,
    pub received_ms: u64,
    pub is_approved: bool,
}

/// Each of a person's devices has its own request, since any of them may be revoked before the answer. The value has the
/// name of the record.
#[derive(Default)]
pub(super) struct Approvals(BTreeMap<(ApplicationKey, PublicKey), ([u8; 32], Application)>);

impl Approvals {
    pub fn load(store: &Store) -> Self {
        let records = APPLICATIONS.list(store).into_iter();
        Self(records.map(|(name, record)| ((record.key, record.reply_key), (name, record))).collect())
    }

    pub fn is_approved(&self, key: &ApplicationKey) -> bool {
        self.0.range(get_person_range(*key)).any(|(_, (_, application))| application.is_approved)
    }

    /// Lists the approved requests that have no answer yet.
    pub fn list_approved_requests(&self) -> Vec<(InviteId, Bytes)> {
        let approved = self.0.values().filter(|(_, application)| application.is_approved);
        approved.map(|(_, application)| (application.key.0, application.message.clone())).collect()
    }

    /// Returns whether the request is new. Past the limit it stays only in its mailbox.
    pub fn add_application(&mut self, context: &mut Context, mut application: Application) -> bool {
        let key = (application.key, application.reply_key);
        let name = match self.0.get(&key) {
            Some((_, previous)) if previous.message == application.message => return false,
            None if self.iterate_invite(application.key.0).count() >= MAX_JOIN_APPLICATIONS => return false,
            Some((name, _)) => *name,
            None => blake3::hash(&encode_record(&key)).into(),
        };
        let first = self.0.range(get_person_range(application.key)).next();
        application.received_ms = first.map_or(application.received_ms, |(_, (_, first))| first.received_ms);
        application.name = application.name.trim().chars().take(MAX_SHOWN_NAME_CHARACTERS).collect();
        APPLICATIONS.put(context.get_store_mut(), &name, &application);
        self.0.insert(key, (name, application));
        context.record_change();
        true
    }

    /// Forgets the request with `reply_key`, which has been answered.
    pub fn end_application(&mut self, context: &mut Context, key: &ApplicationKey, reply_key: &PublicKey) {
        if let Some((name, _)) = self.0.remove(&(*key, *reply_key)) {
            APPLICATIONS.delete(context.get_store_mut(), &name);
            context.record_change();
        }
    }

    pub fn delete_applications(&mut self, store: &mut Store, is_obsolete: impl Fn(&InviteId) -> bool) {
        for (_, (name, _)) in self.0.extract_if(.., |(key, _), _| is_obsolete(&key.0)) {
            APPLICATIONS.delete(store, &name);
        }
    }

    /// Stores the decision on all requests of one person for one invite, and returns their messages.
    fn store_decision(&mut self, store: &mut Store, key: ApplicationKey, is_approved: bool) -> Vec<Bytes> {
        let mut messages = Vec::new();
        for (_, (name, application)) in self.0.range_mut(get_person_range(key)) {
            application.is_approved = is_approved;
            APPLICATIONS.put(store, name, application);
            messages.push(application.message.clone());
        }
        messages
    }

    fn iterate_invite(&self, id: InviteId) -> impl Iterator<Item = &Application> {
        let [first, last] =
            [[0; 32], [u8::MAX; 32]].map(|bytes| ((id, IdentityId::from_bytes(bytes)), PublicKey(bytes)));
        self.0.range(first..=last).map(|(_, (_, application))| application)
    }
}

/// Fails if the invite of `record` cannot admit all people of `keys`.
fn check_unspent_uses(record: &InviteRecord, keys: &[ApplicationKey]) -> Result<()> {
    let approval_count = keys.iter().filter(|(_, identity)| !record.admitted.contains(identity)).count();
    let unspent_count = record.terms.max_use_count.saturating_sub(record.count_uses()) as usize;
    if approval_count > unspent_count {
        let invite = record.format_short_id();
        return Err(ModerationError::TooFewInviteUses { invite, unspent_count, approval_count }.into());
    }
    Ok(())
}

fn get_person_range(key: ApplicationKey) -> RangeInclusive<(ApplicationKey, PublicKey)> {
    (key, PublicKey([0; 32]))..=(key, PublicKey([u8::MAX; 32]))
}

impl DeviceNode {
    /// Lists the requests to join `feed` that wait for an admin's decision, the oldest first.
    pub fn list_join_applications(&mut self, now: Time, feed: TangleId) -> Result<Vec<JoinApplication>> {
        let mut applications =
            Vec::from_iter(self.list_open_applications(now, feed)?.into_iter().map(|(_, open)| open));
        applications.sort_by_key(|application| (application.received_ms, application.identity));
        Ok(applications)
    }

    /// Like [`decide_joins_for_role`](Self::decide_joins_for_role) without a role.
    pub fn decide_joins(
        &mut self,
        now: Time,
        feed: TangleId,
        identities: &[IdentityId],
        is_approved: bool,
    ) -> Result<()> {
        self.decide_joins_for_role(now, feed, identities, None, is_approved)
    }

    /// Approves or declines the waiting requests of `identities` for `role`. This device grants the roles once it can
    /// spend the uses.
    ///
    /// A person can replace a request after an admin has listed it. So an approval without `role` is for the lowest role
    /// of the feed's unexpired invites that need one, also if they are used up or withdrawn.
    pub fn decide_joins_for_role(
        &mut self,
        now: Time,
        feed: TangleId,
        identities: &[IdentityId],
        role: Option<Role>,
        is_approved: bool,
    ) -> Result<()> {
        let (tangles, mut applications) = (self.list_feed_tangles(feed), Vec::new());
        for &tangle in &tangles {
            applications.extend(self.list_open_applications(now, tangle)?);
        }
        let now_ms = self.context.clock.get_time_ms(now);
        let records = tangles.iter().flat_map(|tangle| self.invites.ledger.iterate_feed_records(*tangle));
        let lowest_role = records
            .filter(|(_, record)| record.declined_tags.is_some() && now_ms < record.terms.expires_ms)
            .map(|(_, record)| record.terms.role)
            .min();
        let selected_role = role.or(lowest_role.filter(|_| is_approved));
        let (selected, others): (Vec<_>, Vec<_>) = applications
            .into_iter()
            .filter(|(_, open)| identities.contains(&open.identity))
            .partition(|(_, open)| selected_role.is_none_or(|role| open.role == role));
        let keys = Vec::from_iter(selected.into_iter().map(|(id, open)| (id, open.identity)));
        if let Some(&identity) = identities.iter().find(|identity| !keys.iter().any(|key| key.1 == **identity)) {
            return Err(match others.iter().find(|(_, open)| open.identity == identity) {
                Some((_, open)) => ModerationError::JoinRoleMismatch { identity, role: open.role }.into(),
                None => ModerationError::UnknownJoinRequest { identity }.into(),
            });
        }
        let (context, invites) = (&mut self.context, &mut self.invites);
        for keys in keys.chunk_by(|first, second| first.0 == second.0).filter(|_| is_approved) {
            let record = invites.ledger.refresh_record(context, keys[0].0)?;
            check_unspent_uses(record, keys)?;
        }
        for keys in keys.chunk_by(|first, second| first.0 == second.0).filter(|_| !is_approved) {
            for keys in keys.chunks(TAGS_PER_POST) {
                let tags = keys.iter().map(|(id, identity)| compute_person_tag(id, identity)).collect();
                invites.ledger.post_body(context, now, keys[0].0, InviteBody::Decline(keys[0].0, tags))?;
            }
        }
        for key in keys {
            for message in invites.answerer.approvals.store_decision(context.get_store_mut(), key, is_approved) {
                invites.answerer.add_request(now, key.0, Route::Gateway, &message);
            }
        }
        context.record_change();
        self.propagate_changes(now);
        Ok(())
    }

    /// Lists the undecided requests with their invites, ordered by those. It forgets the ones that another device has ended.
    fn list_open_applications(&mut self, now: Time, feed: TangleId) -> Result<Vec<(InviteId, JoinApplication)>> {
        self.check_admin(feed)?;
        let (context, ledger, approvals) =
            (&mut self.context, &mut self.invites.ledger, &mut self.invites.answerer.approvals);
        let (now_ms, mut open) = (context.clock.get_time_ms(now), Vec::new());
        let ids = ledger.iterate_feed_records(feed).map(|(id, _)| id);
        for id in Vec::from_iter(ids.filter(|id| approvals.iterate_invite(*id).next().is_some())) {
            let record = ledger.refresh_record(context, id)?;
            let (store, mut ended) = (context.get_store_mut(), Vec::new());
            for &Application { key: key @ (_, identity), reply_key, .. } in approvals.iterate_invite(id) {
                let has_ended = store.read_uncommitted_graph(&feed, |graph| graph.get_role(&identity))?
                    >= Some(record.terms.role)
                    || is_excluded(store, record, &identity)?
                    || record.is_declined(&identity)
                    || record.cancelled_keys.contains(&reply_key);
                ended.extend(has_ended.then_some((key, reply_key)));
            }
            ended.iter().for_each(|(key, reply_key)| approvals.end_application(context, key, reply_key));
            let is_open = record.get_state(now_ms) == InviteState::Open;
            for application in approvals.iterate_invite(id).filter(|application| is_open && !application.is_approved) {
                let Application { key: (_, identity), ref name, received_ms, .. } = *application;
                let name = format!("{name} #{:.ID_PREFIX_LENGTH$}", identity.to_string()).trim_start().to_owned();
                let (invite, role) = (record.format_short_id(), record.terms.role);
                open.push((id, JoinApplication { identity, name, invite, role, received_ms }));
            }
        }
        open.dedup_by_key(|(id, application)| (*id, application.identity));
        Ok(open)
    }
}
