//! The requests for invites that need an admin's approval.
//!
//! Every admin's device stores them, and leaves them in their mailbox. The device on which an admin approves one answers it
//! like any other request, so the grant has that admin's signature. A decline is a post, so that all devices give it.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tangle_core::{Graph, IdentityId, PublicKey, TangleId};
use tangle_store::Store;
use tangle_sync::Time;

use super::body::{InviteBody, InviteId, TAGS_PER_POST};
use super::mailbox::Route;
use super::policy::is_excluded;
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

#[derive(Default)]
pub(super) struct Approvals(BTreeMap<ApplicationKey, Application>);

fn compute_name(key: &ApplicationKey) -> [u8; 32] {
    blake3::hash(&encode_record(key)).into()
}

impl Approvals {
    pub fn load(store: &Store) -> Self {
        Self(APPLICATIONS.list(store).into_iter().map(|(_, application)| (application.key, application)).collect())
    }

    pub fn is_approved(&self, key: &ApplicationKey) -> bool {
        self.0.get(key).is_some_and(|application| application.is_approved)
    }

    /// Lists the approved requests that have no answer yet.
    pub fn list_approved_requests(&self) -> Vec<(InviteId, Bytes)> {
        let approved = self.0.values().filter(|application| application.is_approved);
        approved.map(|application| (application.key.0, application.message.clone())).collect()
    }

    /// Returns whether the request is new. Past the limit it stays only in its mailbox.
    pub fn add_application(&mut self, context: &mut Context, mut application: Application) -> bool {
        let previous = self.0.get(&application.key);
        let is_full = || self.iterate_invite(application.key.0).count() >= MAX_JOIN_APPLICATIONS;
        if previous.map_or_else(is_full, |previous| previous.message == application.message) {
            return false;
        }
        application.received_ms = previous.map_or(application.received_ms, |previous| previous.received_ms);
        application.name = application.name.trim().chars().take(MAX_SHOWN_NAME_CHARACTERS).collect();
        APPLICATIONS.put(context.get_store_mut(), &compute_name(&application.key), &application);
        self.0.insert(application.key, application);
        context.record_change();
        true
    }

    /// Forgets the request with `reply_key`, which has been answered.
    pub fn end_application(&mut self, context: &mut Context, key: &ApplicationKey, reply_key: &PublicKey) {
        if self.0.get(key).is_some_and(|application| application.reply_key == *reply_key) {
            self.0.remove(key);
            APPLICATIONS.delete(context.get_store_mut(), &compute_name(key));
            context.record_change();
        }
    }

    pub fn delete_applications(&mut self, store: &mut Store, is_obsolete: impl Fn(&InviteId) -> bool) {
        for (key, _) in self.0.extract_if(.., |key, _| is_obsolete(&key.0)) {
            APPLICATIONS.delete(store, &compute_name(&key));
        }
    }

    fn iterate_invite(&self, id: InviteId) -> impl Iterator<Item = &Application> {
        let [first, last] = [0, u8::MAX].map(|byte| (id, IdentityId::from_bytes([byte; 32])));
        self.0.range(first..=last).map(|(_, application)| application)
    }
}

impl DeviceNode {
    /// Lists the requests to join `feed` that wait for an admin's decision, the oldest first.
    pub fn list_join_applications(&mut self, now: Time, feed: TangleId) -> Result<Vec<JoinApplication>> {
        let mut applications =
            Vec::from_iter(self.list_open_applications(now, feed)?.into_iter().map(|(_, open)| open));
        applications.sort_by_key(|application| (application.received_ms, application.identity));
        Ok(applications)
    }

    /// Approves or declines the waiting requests of `identities`. This device grants the roles once it can spend the uses.
    pub fn decide_joins(
        &mut self,
        now: Time,
        feed: TangleId,
        identities: &[IdentityId],
        is_approved: bool,
    ) -> Result<()> {
        let open_keys = self.list_open_applications(now, feed)?.into_iter().map(|(id, open)| (id, open.identity));
        let keys = Vec::from_iter(open_keys.filter(|key| identities.contains(&key.1)));
        if let Some(&identity) = identities.iter().find(|identity| !keys.iter().any(|key| key.1 == **identity)) {
            return Err(ModerationError::UnknownJoinRequest { identity }.into());
        }
        let (context, invites) = (&mut self.context, &mut self.invites);
        for keys in keys.chunk_by(|first, second| first.0 == second.0).filter(|_| !is_approved) {
            for keys in keys.chunks(TAGS_PER_POST) {
                let tags = keys.iter().map(|(id, identity)| compute_person_tag(id, identity)).collect();
                invites.ledger.post_body(context, now, keys[0].0, InviteBody::Decline(keys[0].0, tags))?;
            }
        }
        for key in keys {
            let Some(application) = invites.answerer.approvals.0.get_mut(&key) else { continue };
            application.is_approved = is_approved;
            APPLICATIONS.put(context.get_store_mut(), &compute_name(&key), application);
            let message = application.message.clone();
            invites.answerer.add_request(now, key.0, Route::Gateway, &message);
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
            let has_ended = |graph: &Graph, Application { key: (_, identity), reply_key, .. }: &Application| {
                graph.get_role(identity) >= Some(record.terms.role)
                    || is_excluded(graph, record, identity)
                    || record.is_declined(identity)
                    || record.cancelled_keys.contains(reply_key)
            };
            let ended = context.get_store_mut().read_uncommitted_graph(&feed, |graph| {
                let ended = approvals.iterate_invite(id).filter(|application| has_ended(graph, application));
                Vec::from_iter(ended.map(|application| (application.key, application.reply_key)))
            })?;
            ended.iter().for_each(|(key, reply_key)| approvals.end_application(context, key, reply_key));
            let is_open = record.get_state(now_ms) == InviteState::Open;
            for application in approvals.iterate_invite(id).filter(|application| is_open && !application.is_approved) {
                let Application { key: (_, identity), ref name, received_ms, .. } = *application;
                let name = format!("{name} #{:.ID_PREFIX_LENGTH$}", identity.to_string()).trim_start().to_owned();
                let (invite, role) = (record.format_short_id(), record.terms.role);
                open.push((id, JoinApplication { identity, name, invite, role, received_ms }));
            }
        }
        Ok(open)
    }
}
