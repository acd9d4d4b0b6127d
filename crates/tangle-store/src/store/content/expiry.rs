//! Erases the retained bytes whose periods have ended, unless a revocation of a signer suspends that.

use std::collections::BTreeSet;

use tangle_core::{Change, Graph, IdentityId, PrincipalError, PublicKey, TangleId};

use super::bans::MessageState;
use super::periods::PeriodState;
use super::state::EntryState;
use crate::index::schema::Table;
use crate::{Result, Store, StoreError};

/// Returns false only if the key of the identity is certainly not revoked.
type RevocationFilter = fn(&Store, &IdentityId, &PublicKey) -> bool;

/// How a relay, which stores few identity logs, learns whether a signer's key is revoked.
#[derive(Default)]
pub(super) struct KeyChecks {
    /// Without one, the stored identity logs decide.
    filter: Option<RevocationFilter>,
    requested_logs: BTreeSet<IdentityId>,
    current_logs: BTreeSet<IdentityId>,
}

/// Whether a revocation suspends the expiry of a message.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Suspension {
    None,
    /// The identity log that decides it is requested.
    Undecided,
    Suspended,
}

impl MessageState {
    /// Yields the changes whose periods and signers decide when the withheld bytes expire.
    pub(super) fn iterate_deciding_changes(&self) -> impl Iterator<Item = &Change> {
        self.winners.iter().filter(|winner| winner.kind.is_erasing() || !self.is_banned())
    }
}

/// Returns the author of entry `index`, with the key that signed it and then the keys that added that, directly or not.
fn list_key_chain(graph: &Graph, index: u32) -> (IdentityId, Vec<PublicKey>) {
    let (identity, key) = graph.get_author(index);
    let first_proof = graph.get_control_post(graph.get_proof_indexes(index).0);
    let proofs = std::iter::successors(first_proof, |proof| {
        graph.get_control_post(graph.get_index(&proof.header().key_proof?)?)
    });
    (identity, [key].into_iter().chain(proofs.map(|proof| proof.header().key)).collect())
}

/// Tells whether the identity log `log` revokes the first key of `chain`, or the nearest issuer that it has.
fn is_chain_revoked(log: &Graph, chain: &[PublicKey]) -> bool {
    let mut errors = chain.iter().map(|key| log.get_principal(key).err());
    errors.find(|error| *error != Some(PrincipalError::Unknown)) == Some(Some(PrincipalError::Revoked))
}

impl Store {
    /// Makes an expiry wait for the signer's identity log whenever `filter` matches the signer or one of its issuers.
    /// The owner fetches those of [`take_identity_log_requests`](Self::take_identity_log_requests).
    pub fn set_revocation_filter(&mut self, filter: RevocationFilter) {
        self.content.key_checks.filter = Some(filter);
    }

    /// Returns the identities whose logs an expiry has waited for since the last call.
    pub fn take_identity_log_requests(&mut self) -> BTreeSet<IdentityId> {
        std::mem::take(&mut self.content.key_checks.requested_logs)
    }

    /// Names the requested identities whose stored logs are current, until the next call.
    pub fn set_current_identity_logs(&mut self, identities: BTreeSet<IdentityId>) {
        if !identities.is_subset(&self.content.key_checks.current_logs) {
            self.content.retention_clock.request_check(std::time::Duration::ZERO);
        }
        self.content.key_checks.current_logs = identities;
    }

    /// Takes one step in the tangle's ended periods. Returns true if none was left.
    pub(super) fn erase_next_expired(&mut self, tangle: &TangleId) -> Result<bool> {
        let Some(number) = self.tangles.get(tangle).and_then(|state| state.number) else { return Ok(true) };
        let mut record = self.periods().read_periods(number);
        let Some(position) = record.periods.iter().position(|(_, state)| *state == PeriodState::Ended) else {
            return Ok(true);
        };
        if self.is_damaged(tangle) {
            return Err(StoreError::Damaged { tangle: *tangle });
        } else if self.index_next_changes(tangle)?.is_none() {
            return Ok(false);
        }
        let first_index = record.periods[position].0.start;
        let (changes, next_index) = self.read_changes(tangle, record.periods[position].0.clone())?;
        let (mut expired, mut suspended, mut is_undecided) = (Vec::new(), Vec::new(), false);
        for index in self.find_messages(tangle, &Vec::from_iter(changes.into_iter().map(|(_, target)| target)))? {
            let message = self.read_message_state(tangle, index)?;
            if self.periods().has_running_period(number, &record, &message) {
                continue;
            }
            match self.check_suspension(tangle, &message)? {
                Suspension::None if self.content.retained_requests.contains(tangle, &message) => is_undecided = true,
                Suspension::None if self.is_erasure_unseen(tangle, &message)? => is_undecided = true,
                Suspension::None => expired.push(message),
                Suspension::Undecided => is_undecided = true,
                Suspension::Suspended => suspended.extend(message.indexes),
            }
        }
        let states = self.read_states(tangle, expired.iter().flat_map(|it| it.indexes.clone()), usize::MAX)?;
        expired.iter().for_each(|message| self.periods().forget_seen_erasure(number, message));
        self.erase_withheld_bytes(tangle, states);
        // A relay that has erased its copy before the revocation accepts one again.
        self.content.changed_entries.add_entries(tangle, &suspended);
        record.periods[position].0.start = next_index;
        if is_undecided {
            record.periods.insert(position, (first_index..next_index, PeriodState::AwaitingKeyCheck));
        }
        record.periods.retain(|(range, _)| !range.is_empty());
        self.periods().write_periods(number, &record);
        Ok(false)
    }

    /// Tells whether the banned entry with `state` only awaits the next check of the periods, which erases it.
    pub(super) fn has_expired(&mut self, tangle: &TangleId, state: &EntryState) -> Result<bool> {
        let index = self.find_withheld_message(tangle, state.index, state.is_merge)?.filter(|_| state.is_banned());
        let Some((index, number)) = index.zip(self.tangles[tangle].number) else { return Ok(false) };
        self.index_changes(tangle)?;
        let (message, record) = (self.read_message_state(tangle, index)?, self.periods().read_periods(number));
        Ok(message.is_banned()
            && !self.periods().has_running_period(number, &record, &message)
            && self.check_suspension(tangle, &message)? == Suspension::None
            && !self.is_erasure_unseen(tangle, &message)?)
    }

    fn erase_withheld_bytes(&mut self, tangle: &TangleId, mut states: Vec<EntryState>) {
        let requested = states.iter().filter(|state| state.has_retained_demand).map(|state| state.index);
        self.delete_blobs(tangle, Table::Demands, requested.collect());
        states.retain(EntryState::has_withheld_bytes);
        states.iter().for_each(|state| _ = self.content.resupplied_slices.remove(&state.id));
        self.erase_entries(tangle, &states);
        // Erasing an entry ends its listing as missing, which one without a ban keeps.
        self.put_demands(tangle, states.into_iter().filter_map(|state| Some((state.index, state.demand?))));
    }

    /// Tells whether this relay's own periods for `message` have ended and nothing suspends that, so that it retains
    /// nothing more of it.
    pub(super) fn has_retention_ended(&mut self, tangle: &TangleId, message: &MessageState) -> Result<bool> {
        let Some(number) = self.tangles[tangle].number else { return Ok(false) };
        Ok(self.periods().have_periods_ended(number, message)
            && self.check_suspension(tangle, message)? == Suspension::None)
    }

    /// Tells whether this store knows that the key of `change`, or for visibility its admin role, is revoked.
    pub(super) fn is_signer_revoked(&mut self, tangle: &TangleId, change: &Change) -> Result<bool> {
        let ((identity, chain), is_revoked) = self
            .read_graph(tangle, |graph| (list_key_chain(graph, change.index), change.is_signer_revoked(graph, None)))?;
        // A person without a role posts no key notice, so the feed may never learn of a key's revocation.
        Ok(is_revoked || self.read_graph(&identity, |log| is_chain_revoked(log, &chain))?)
    }

    pub(super) fn check_suspension(&mut self, tangle: &TangleId, message: &MessageState) -> Result<Suspension> {
        let mut suspension = Suspension::None;
        for change in message.iterate_deciding_changes() {
            // Leaving deletes the feed on the author's devices, so only the relays can retain such a post.
            if self.is_signer_revoked(tangle, change)?
                || self.own_identity.is_none()
                    && self.read_graph(tangle, |graph| change.is_deletion_concurrent_with_departure(graph))?
            {
                return Ok(Suspension::Suspended);
            }
            let (identity, chain) = self.read_graph(tangle, |graph| list_key_chain(graph, change.index))?;
            let KeyChecks { filter, current_logs, .. } = &self.content.key_checks;
            if filter.is_some_and(|filter| chain.iter().any(|key| filter(self, &identity, key)))
                && !current_logs.contains(&identity)
            {
                self.content.key_checks.requested_logs.insert(identity);
                suspension = Suspension::Undecided;
            }
        }
        Ok(suspension)
    }
}
