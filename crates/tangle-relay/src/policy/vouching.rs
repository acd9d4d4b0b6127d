//! How grants vouch for their subjects, and which accounts an upload counts against.

use std::task::Poll;

use smallvec::SmallVec;
use tangle_core::{Graph, IdPrefix, IdentityId, PublicKey, TangleId};
use tangle_store::{Store, StoreError};
use tangle_sync::{Reader, Refusal, RefusalCode, Upload};

use super::NetworkPolicy;
use super::ledger::Account;
use super::sponsors::{Chain, create_next_record, find_chain, find_sponsor};
use crate::limits::{
    MAX_SPONSOR_DEPTH, NEW_TANGLE_COST_BYTES, POLICY_RETRY_DELAY, REVIEWED_FEEDS_PER_STEP, REVIEWED_MEMBERS_PER_STEP,
    REVOCATION_RESERVE_FACTOR, RelayLimits, SPONSORSHIP_COST_BYTES,
};

/// The accounts that an admitted upload counts against, each with its number of bytes.
#[derive(Default)]
pub(crate) struct SharedCharge(SmallVec<[(Account, u64); 8]>);

fn iterate_accounts(chain: &Chain) -> impl Iterator<Item = Account> {
    chain.iter().copied().map(Account::Sponsor)
}

/// Lists the admins who have changed the role of `member`, latest first, or nobody if it has no role.
pub(crate) fn list_granters(graph: &Graph, member: &IdentityId) -> Vec<IdentityId> {
    let indexes = graph.get_role(member).map(|_| graph.list_role_changes(member)).unwrap_or_default();
    indexes.into_iter().rev().map(|index| graph.get_author(index).0).filter(|admin| admin != member).collect()
}

impl NetworkPolicy {
    fn is_anybody_vouched(&self) -> bool {
        self.decisions.table.record_count + self.sponsors.table.record_count > 0
    }

    /// Returns the chain of `identity` if that has room for `byte_count` more bytes.
    fn find_chain_with_room(&self, store: &Store, identity: IdPrefix, byte_count: u64, limit: u64) -> Option<Chain> {
        let chain = self.is_anybody_vouched().then(|| find_chain(&self.sponsors.table, store, identity))??;
        self.ledger.has_room(store, iterate_accounts(&chain), byte_count, limit).then_some(chain)
    }

    /// Makes the first of `admins` that can take it the sponsor of `member`, who is about to store `byte_count` bytes.
    fn assign_sponsor(
        &mut self,
        store: &mut Store,
        limits: &RelayLimits,
        (member, byte_count): (IdPrefix, u64),
        admins: &[IdentityId],
    ) {
        let own_bytes = self.ledger.get_usage(store, Account::Sponsor(member)) + byte_count;
        let Some(limit) = limits.sponsor_storage_bytes.checked_sub(own_bytes) else { return };
        let can_sponsor = |admin: &IdPrefix| {
            let chain = self.find_chain_with_room(store, *admin, SPONSORSHIP_COST_BYTES + byte_count, limit);
            chain.is_some_and(|chain| chain.len() < MAX_SPONSOR_DEPTH && !chain.contains(&member))
        };
        let sponsor = admins.iter().map(IdentityId::get_prefix).find(can_sponsor);
        let sponsor = sponsor.filter(|sponsor| find_sponsor(&self.sponsors.table, store, &member) != Some(*sponsor));
        if let Some(record) =
            sponsor.and_then(|sponsor| create_next_record(&self.sponsors.table, store, &member, &sponsor))
        {
            self.create_sponsor_records(store, limits, &record);
        }
    }

    /// Stores `records`, and has the next tick send them to all relays.
    pub(super) fn create_sponsor_records(&mut self, store: &mut Store, limits: &RelayLimits, records: &[u8]) {
        let merged = self.merge_sponsor_records(store, limits, records);
        self.unsent_records.extend(merged.concat());
    }

    pub(super) fn merge_sponsor_records<'a>(
        &mut self,
        store: &mut Store,
        limits: &RelayLimits,
        records: &'a [u8],
    ) -> Vec<&'a [u8]> {
        let merged = self.sponsors.table.merge_records(store, records, |_| true);
        for &identity in merged.iter().filter_map(|record| record.first_chunk()) {
            // Every relay keeps the record in memory, so every relay charges for it.
            let sponsors = find_chain(&self.sponsors.table, store, identity).unwrap_or_default();
            self.ledger.add_bytes(store, iterate_accounts(&sponsors).skip(1), SPONSORSHIP_COST_BYTES);
            self.handle_vouched(store, limits, identity);
        }
        merged
    }

    /// Moves what `identity` has stored out of the strangers' share, repeats its refused uploads, and passes the vouching on.
    pub(super) fn handle_vouched(&mut self, store: &mut Store, limits: &RelayLimits, identity: IdPrefix) {
        let (byte_count, feeds) =
            (self.ledger.sum_stranger_usage(store, identity), self.granters.list_feeds(store, &identity));
        let has_work = byte_count > 0 || !feeds.is_empty() || self.refused_channels.contains_key(&identity);
        if has_work && find_chain(&self.sponsors.table, store, identity).is_none() {
            self.incomplete_chains.insert(identity);
            return;
        }
        if byte_count > 0
            && let Some(chain) = self.find_chain_with_room(store, identity, byte_count, limits.sponsor_storage_bytes)
        {
            let total_bytes = self.ledger.get_usage(store, Account::AllStrangers);
            self.ledger.set_usage(store, Account::AllStrangers, total_bytes.saturating_sub(byte_count));
            for account in Account::list_stranger_accounts(identity) {
                self.ledger.set_usage(store, account, 0);
            }
            self.ledger.add_bytes(store, iterate_accounts(&chain), byte_count);
        }
        self.outdated_channels.extend(self.refused_channels.remove(&identity).into_iter().flatten());
        self.granters.remove_feeds(store, &identity, &feeds);
        self.unreviewed_feeds.extend(feeds.into_iter().map(|feed| (feed, 0)));
    }

    /// Passes the vouching on from each admin who was a stranger at a grant, and is none any more.
    pub(super) fn review_granters(&mut self, store: &mut Store, limits: &RelayLimits) {
        for granter in self.granters.list_granters(store) {
            if find_chain(&self.sponsors.table, store, granter).is_some() {
                self.handle_vouched(store, limits, granter);
            }
        }
    }

    /// Takes a committed grant of `admin` to `subjects`. It can be repeated after an error.
    pub fn handle_grant(
        &mut self,
        store: &mut Store,
        limits: &RelayLimits,
        feed: &TangleId,
        (admin, subjects): (&IdentityId, &[IdentityId]),
    ) -> Result<(), StoreError> {
        if subjects.iter().all(|subject| self.is_vouched(store, subject)) {
            return Ok(());
        }
        if !self.is_vouched(store, admin) {
            let admin = admin.get_prefix();
            self.granters.add_feed(store, &admin, feed);
            self.incomplete_chains.extend(find_sponsor(&self.sponsors.table, store, &admin).map(|_| admin));
            return Ok(());
        }
        if self.is_refilling() {
            self.unreviewed_feeds.insert(*feed, 0);
            return Ok(());
        }
        self.review_members(store, limits, feed, subjects.to_vec())
    }

    fn is_vouched(&self, store: &Store, identity: &IdentityId) -> bool {
        find_chain(&self.sponsors.table, store, identity.get_prefix()).is_some()
    }

    /// Gives a sponsor to each of `identities` who is a member of `feed` and not vouched for, and whose admin is.
    fn review_members(
        &mut self,
        store: &mut Store,
        limits: &RelayLimits,
        feed: &TangleId,
        mut identities: Vec<IdentityId>,
    ) -> Result<(), StoreError> {
        identities.retain(|identity| !self.is_vouched(store, identity));
        let granters = store
            .read_graph(feed, |graph| Vec::from_iter(identities.iter().map(|member| list_granters(graph, member))))?;
        for (member, admins) in identities.iter().zip(granters) {
            self.assign_sponsor(store, limits, (member.get_prefix(), 0), &admins);
        }
        Ok(())
    }

    /// Reviews the next members of the unreviewed feeds. If others remain, a [`StoreEvent::Loaded`](tangle_store::StoreEvent::Loaded) follows.
    pub(super) fn review_feeds(&mut self, store: &mut Store, limits: &RelayLimits) {
        if self.is_refilling() {
            return;
        }
        let feeds =
            self.unreviewed_feeds.iter().take(REVIEWED_FEEDS_PER_STEP).map(|(feed, position)| (*feed, *position));
        for (feed, position) in Vec::from_iter(feeds) {
            let end_position = position + REVIEWED_MEMBERS_PER_STEP;
            let review = |store: &mut Store| {
                let (members, count) = store.read_graph(&feed, |graph| {
                    (graph.list_members_at(position..end_position), graph.get_granted_identity_count())
                })?;
                self.review_members(store, limits, &feed, members.into_iter().map(|member| member.identity).collect())?;
                Ok(end_position < count)
            };
            let Poll::Ready(result) = store.try_read(review) else { continue };
            // After a failed read, each member's next upload finds its sponsor.
            match result.unwrap_or(false) {
                true => self.unreviewed_feeds.insert(feed, end_position),
                false => self.unreviewed_feeds.remove(&feed),
            };
            if !self.unreviewed_feeds.is_empty() {
                _ = store.try_read(|store| store.yield_call(&feed));
            }
            return;
        }
    }

    /// Decides whether the uploader's sponsors, or else the strangers' share, have room for an upload.
    pub fn prepare_charge(
        &mut self,
        store: &mut Store,
        limits: &RelayLimits,
        upload: &Upload,
        (identity, revoking_key): (&IdentityId, Option<&PublicKey>),
        (own_bytes, carried_bytes): (u64, u64),
    ) -> Result<SharedCharge, Refusal> {
        let byte_count = own_bytes + carried_bytes;
        if byte_count == 0 || self.is_upgrading() {
            return Ok(SharedCharge::default());
        }
        let byte_count = byte_count + if store.contains_tangle(upload.tangle) { 0 } else { NEW_TANGLE_COST_BYTES };
        let (prefix, factor) = (identity.get_prefix(), revoking_key.map_or(1, |_| REVOCATION_RESERVE_FACTOR));
        let sponsor_limit = limits.sponsor_storage_bytes.saturating_mul(factor);
        let mut chain = self.find_chain_with_room(store, prefix, byte_count, sponsor_limit);
        // The engine cannot repeat the admission of bodies, so that reads nothing.
        if chain.is_none() && upload.body_bytes == 0 && self.is_anybody_vouched() {
            let admins = store.read_uncommitted_graph(upload.tangle, |graph| list_granters(graph, identity));
            let admins = admins.map_err(crate::home::convert_store_error)?;
            if !self.is_refilling() {
                self.assign_sponsor(store, limits, (prefix, byte_count), &admins);
            } else if !admins.is_empty() {
                self.unreviewed_feeds.insert(*upload.tangle, 0);
            }
            chain = self.find_chain_with_room(store, prefix, byte_count, sponsor_limit);
        }
        if let Some(chain) = chain {
            return Ok(SharedCharge(iterate_accounts(&chain).map(|account| (account, byte_count)).collect()));
        }
        let mut charges = SmallVec::from_slice(&match (revoking_key, upload.uploader) {
            // A thief must not be able to use up the account from which another device revokes its key.
            (Some(key), _) => [(Account::Stranger(key.0.as_chunks().0[0]), byte_count), (Account::Carried(prefix), 0)],
            (None, Reader::RevokedKey { .. }) => {
                [(Account::RevokedKeys(prefix), byte_count), (Account::Carried(prefix), 0)]
            }
            // A new tangle counts with the posts that bring it.
            (None, _) if own_bytes == 0 => [(Account::Stranger(prefix), 0), (Account::Carried(prefix), byte_count)],
            (None, _) => {
                [(Account::Stranger(prefix), byte_count - carried_bytes), (Account::Carried(prefix), carried_bytes)]
            }
        });
        charges.retain(|(_, byte_count)| *byte_count > 0);
        let [own_limit, total_limit] = [limits.stranger_storage_bytes, limits.all_strangers_storage_bytes]
            .map(|limit| limit.saturating_mul(factor));
        let has_own_room = charges
            .iter()
            .all(|&(account, byte_count)| self.ledger.has_room(store, [account].into_iter(), byte_count, own_limit));
        let has_shared_room = |&(account, _): &(Account, u64)| {
            self.ledger.has_room(store, [account, Account::AllStrangers].into_iter(), byte_count, total_limit)
        };
        if has_own_room && charges.iter().all(has_shared_room) {
            charges.push((Account::AllStrangers, byte_count));
            return Ok(SharedCharge(charges));
        }
        Err(self.refuse_upload(store, limits, upload, identity, has_own_room))
    }

    fn refuse_upload(
        &mut self,
        store: &Store,
        limits: &RelayLimits,
        upload: &Upload,
        identity: &IdentityId,
        has_own_room: bool,
    ) -> Refusal {
        let cause = if find_chain(&self.sponsors.table, store, identity.get_prefix()).is_some() {
            self.sponsor_refusal_count += 1;
            format!(
                "this identity and the others that its sponsors have invited exceed their storage limit of {} bytes on this relay",
                limits.sponsor_storage_bytes
            )
        } else {
            self.stranger_refusal_count += 1;
            let (subject, limit) = match has_own_room {
                true => ("all such identities together", limits.all_strangers_storage_bytes),
                false => ("such an identity", limits.stranger_storage_bytes),
            };
            format!("nobody has vouched for this identity, and {subject} may store only {limit} bytes on this relay")
        };
        let channels = self.refused_channels.entry(identity.get_prefix()).or_default();
        if channels.is_empty() {
            tracing::warn!(%identity, tangle = %upload.tangle, cause, "refusing the uploads of an identity");
        }
        channels.insert((*upload.tangle, upload.channel));
        let reason = format!(
            "{cause}; join a feed by an invite from a member of the network, or ask its operator to run \
             `tangle network vouch {identity}`"
        );
        Refusal::new(RefusalCode::IdentityStorage, reason, POLICY_RETRY_DELAY)
    }

    pub fn apply_charge(&mut self, store: &mut Store, charge: SharedCharge) {
        for (account, byte_count) in charge.0 {
            self.ledger.add_bytes(store, [account].into_iter(), byte_count);
        }
    }

    /// Takes the `byte_count` bytes of newly revoked keys out of the own account of `identity`, if that is a stranger.
    pub fn release_revoked_bytes(
        &mut self,
        store: &mut Store,
        limits: &RelayLimits,
        identity: &IdentityId,
        byte_count: u64,
    ) {
        self.ledger.release_revoked_bytes(store, identity.get_prefix(), byte_count, limits.stranger_storage_bytes);
    }
}
