//! What a device knows of one feed invite.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tangle_core::{IdentityId, Kind, PostId, PrincipalError, PublicKey, Role, SecretKey, TangleId};
use tangle_store::Store;

use super::body::{Announcement, InviteId, KeyPrefix, PersonTag};
use super::message::{AdminKeys, NoticeSecret};
use super::policy::is_author_revoked;
use super::reservations::{Reservations, compute_person_tag};
use super::ticket::{FeedTicket, Rendezvous, truncate_bytes};
use super::uses::find_used_invite;
use crate::node::Context;
use crate::{FeedInvite, InviteState, JoinRefusal, Result};

const SHORT_ID_LENGTH: usize = 10;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct InviteRecord {
    pub feed: TangleId,
    pub issuer: IdentityId,
    pub issuer_key: PublicKey,
    pub terms: Announcement,
    /// The announcement. A migrated invite has none until the device has caught up on the feed.
    pub post: Option<PostId>,
    /// The keys that the feed has an envelope for.
    pub recipients: BTreeSet<KeyPrefix>,
    /// On the devices of admins.
    pub keys: Option<AdminKeys>,
    /// Without `keys`, the envelopes that an identity epoch may still open when it arrives.
    pub unopened_envelopes: Vec<(KeyPrefix, Bytes)>,
    /// On the issuing device.
    pub ticket: Option<FeedTicket>,
    /// It only advances, and is never `Expired`, which depends on a clock.
    pub state: InviteState,
    /// When this device last put the notice of `state` in its mailbox.
    pub notice_time_ms: Option<u64>,
    /// The subjects of the grants that name the invite, among the feed's first `scanned_count` entries.
    #[serde(skip)]
    pub admitted: BTreeSet<IdentityId>,
    #[serde(skip)]
    pub scanned_count: u32,
    #[serde(skip)]
    pub admitted_tags: BTreeSet<PersonTag>,
    /// The ledger stores them in a table of their own.
    #[serde(skip)]
    pub reservations: Reservations,
    /// Present if the invite needs approvals: the people whom an admin has declined. It has a table of its own too.
    #[serde(skip)]
    pub declined_tags: Option<BTreeSet<PersonTag>>,
    /// Whether this device was an admin's without `keys` when it last shared the feed's keys.
    #[serde(skip)]
    pub answers_probes: bool,
    /// The reply keys of the cancelled requests. The cancellations stay in the mailbox, so each run receives them again.
    #[serde(skip)]
    pub cancelled_keys: BTreeSet<PublicKey>,
    /// The identities that the unsigned requests of version 0.1 name. Those stay in their mailbox too.
    #[serde(skip)]
    pub unconfirmed_identities: BTreeSet<IdentityId>,
}

impl InviteRecord {
    /// Returns the rendezvous of an invite that this device issued under version 0.1, whose mailbox may have requests.
    pub fn get_legacy_rendezvous(&self) -> Option<&Rendezvous> {
        self.terms.migrated_use_count.and(self.ticket.as_ref()).map(|ticket| &ticket.offer.rendezvous)
    }

    pub fn new(feed: TangleId, (issuer, issuer_key): (IdentityId, PublicKey), terms: Announcement) -> Self {
        Self {
            feed,
            issuer,
            issuer_key,
            terms,
            post: None,
            recipients: BTreeSet::new(),
            keys: None,
            unopened_envelopes: Vec::new(),
            ticket: None,
            state: InviteState::Open,
            notice_time_ms: None,
            admitted: BTreeSet::new(),
            scanned_count: 0,
            admitted_tags: BTreeSet::new(),
            reservations: Reservations::default(),
            declined_tags: None,
            answers_probes: false,
            cancelled_keys: BTreeSet::new(),
            unconfirmed_identities: BTreeSet::new(),
        }
    }

    /// Returns the record of an invite of this device.
    pub fn from_ticket(context: &Context, ticket: FeedTicket, answer_key: SecretKey, max_use_count: u32) -> Self {
        let keys = AdminKeys { answer_key, notice_secret: NoticeSecret::from_ticket(&ticket) };
        let terms = Announcement {
            short_id: ticket.derive_short_id(),
            request_key: ticket.derive_request_key().public_key(),
            commitment: keys.compute_commitment(),
            role: ticket.offer.role,
            expires_ms: ticket.offer.rendezvous.expires_ms,
            max_use_count,
            migrated_use_count: None,
        };
        let record = Self::new(ticket.offer.feed, (context.identity.id, context.key), terms);
        let reservations = Reservations { has_hold: true, ..Reservations::default() };
        Self { keys: Some(keys), ticket: Some(ticket), reservations, ..record }
    }

    pub fn compute_id(&self) -> InviteId {
        self.terms.compute_id(&self.feed, &self.issuer_key)
    }

    pub fn format_short_id(&self) -> String {
        let padded_id = std::array::from_fn(|index| self.terms.short_id.get(index).copied().unwrap_or(0));
        format!("{:.SHORT_ID_LENGTH$}", PostId(padded_id))
    }

    pub fn is_declined(&self, identity: &IdentityId) -> bool {
        self.declined_tags.as_ref().is_some_and(|tags| tags.contains(&compute_person_tag(&self.compute_id(), identity)))
    }

    pub fn count_uses(&self) -> u32 {
        self.terms.migrated_use_count.unwrap_or(0).saturating_add(self.admitted.len() as u32)
    }

    /// Brings `admitted`, `reservations` and `state` up to date with the feed and with the issuer's identity log.
    pub fn refresh_state(&mut self, store: &mut Store) -> Result<()> {
        let id = self.compute_id();
        let (is_issuer_revoked, admitted, void_posts, scanned_count) =
            store.read_uncommitted_graph(&self.feed, |graph| {
                let index = self.post.and_then(|post| graph.get_index(&post));
                let is_issuer_revoked = match index {
                    Some(index) => is_author_revoked(graph, index, None),
                    None => self.post.is_none() && graph.is_feed() && graph.get_role(&self.issuer) < Some(Role::Admin),
                };
                // A grant has the announcement in its past, unless the invite was not announced yet.
                let first_index = index.filter(|_| self.terms.migrated_use_count.is_none()).unwrap_or(0);
                let mut admitted = Vec::<IdentityId>::new();
                for post in
                    graph.iterate_control_posts(first_index.max(self.scanned_count).min(graph.len())..graph.len())
                {
                    if let Kind::Grant { identities, .. } = post.kind()
                        && find_used_invite(post) == Some(id)
                    {
                        admitted.extend(identities);
                    }
                }
                // A grant that a revoked signer adds lapses. A post that the feed has lost is applied again when it returns.
                let is_void =
                    |post: &PostId| graph.get_index(post).is_none_or(|index| is_author_revoked(graph, index, None));
                let void_posts = BTreeSet::from_iter(self.reservations.posts.keys().copied().filter(is_void));
                (is_issuer_revoked, admitted, void_posts, graph.len())
            })?;
        let principal = store.read_uncommitted_graph(&self.issuer, |log| log.get_principal(&self.issuer_key))?;
        self.admitted_tags.extend(admitted.iter().map(|identity| compute_person_tag(&id, identity)));
        self.admitted.extend(admitted);
        self.reservations.posts.retain(|post, reservation| {
            reservation.tags.retain(|tag| !self.admitted_tags.contains(tag));
            !reservation.tags.is_empty() && !void_posts.contains(post)
        });
        self.scanned_count = scanned_count;
        if is_issuer_revoked || principal == Err(PrincipalError::Revoked) {
            self.advance_state(InviteState::IssuerRevoked);
        } else if self.count_uses() >= self.terms.max_use_count {
            self.advance_state(InviteState::UsedUp);
        }
        Ok(())
    }

    /// Tries `secret_keys` on the unopened envelopes, and returns whether that gave the admin keys.
    pub fn open_envelopes(&mut self, secret_keys: &[SecretKey]) -> bool {
        let keys = self.unopened_envelopes.iter().find_map(|(recipient, envelope)| {
            let key = secret_keys.iter().find(|key| truncate_bytes(&key.public_key().0) == *recipient)?;
            AdminKeys::open_envelope(key, envelope, &self.terms.commitment)
        });
        let Some(keys) = keys else { return false };
        (self.keys, self.unopened_envelopes) = (Some(keys), Vec::new());
        true
    }

    pub fn advance_state(&mut self, state: InviteState) {
        if state > self.state {
            (self.state, self.notice_time_ms) = (state, None);
        }
    }

    pub fn get_state(&self, now_ms: u64) -> InviteState {
        match self.state {
            InviteState::Open if now_ms >= self.terms.expires_ms => InviteState::Expired,
            state => state,
        }
    }

    /// Returns why the invite admits no further person at `now_ms`.
    pub fn get_refusal(&self, now_ms: u64) -> Option<JoinRefusal> {
        match self.get_state(now_ms) {
            InviteState::Open => None,
            InviteState::Expired => Some(JoinRefusal::Expired),
            InviteState::UsedUp => Some(JoinRefusal::UsedUp),
            InviteState::IssuerRevoked => Some(JoinRefusal::IssuerRevoked),
            InviteState::Withdrawn => Some(JoinRefusal::Withdrawn),
        }
    }

    pub fn describe_invite<Ticket>(&self, now_ms: u64, ticket: Ticket) -> FeedInvite<Ticket> {
        FeedInvite {
            id: self.format_short_id(),
            ticket,
            feed: self.feed,
            issuer: self.issuer,
            role: self.terms.role,
            expires_ms: self.terms.expires_ms,
            max_use_count: self.terms.max_use_count,
            use_count: self.count_uses(),
            is_withdrawn: self.state == InviteState::Withdrawn,
            needs_approval: self.declined_tags.is_some(),
            state: self.get_state(now_ms),
            unconfirmed_identities: Vec::new(),
        }
    }
}
