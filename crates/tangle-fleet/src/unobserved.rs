//! Which absent relays may have the only copy of a save that does not count.
//!
//! Any two relays can save a post, also two that the log has excluded. No read waits for such a save, but the removal of a
//! relay does. A store is unobserved if it may have run without a connection to the included ones. That lasts until a
//! checkpoint includes its relay again. Any two unobserved stores may have saved a post together.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tangle_core::{PublicKey, SignedRoster};

use crate::{Change, Membership, StoreId};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct UnobservedStores {
    /// The relays whose present stores are unobserved.
    relays: BTreeSet<PublicKey>,
    /// Those of them that were unobserved while another unobserved store was destroyed or removed.
    sole_holders: BTreeSet<PublicKey>,
}

impl UnobservedStores {
    pub fn contains(&self, key: &PublicKey) -> bool {
        self.relays.contains(key)
    }

    /// Tells whether the loss of a store of the relay `key` would make a further relay a sole holder.
    pub fn has_partner(&self, key: &PublicKey) -> bool {
        self.contains(key) && self.relays.iter().any(|other| other != key && !self.sole_holders.contains(other))
    }

    /// `membership` is that of the view before `change`.
    pub fn apply_change(&mut self, membership: &Membership, change: &Change) {
        match change {
            Change::Unobserved(keys) => {
                self.relays.extend(keys.iter().filter(|key| membership.find_member(key).is_some()));
            }
            Change::UnrecordedRun(key) => self.record_loss(membership, key),
            Change::Checkpoint(_) => {
                self.retain_relays(|key| membership.find_member(key).is_some_and(|member| !member.is_included))
            }
            Change::Stores(stores) => {
                for (key, store, _) in stores {
                    if membership.find_member(key).is_some_and(|member| member.store != *store) {
                        self.record_loss(membership, key);
                    }
                }
            }
            Change::Roster(roster) | Change::SignedRoster(SignedRoster { roster, .. }) => {
                let removed =
                    Vec::from_iter(self.relays.iter().copied().filter(|key| roster.find_relay(key).is_none()));
                removed.iter().for_each(|key| self.record_loss(membership, key));
                self.retain_relays(|key| !removed.contains(key));
            }
        }
    }

    fn retain_relays(&mut self, is_retained: impl Fn(&PublicKey) -> bool) {
        self.relays.retain(&is_retained);
        self.sole_holders.retain(&is_retained);
    }

    /// The relay `key` stays unobserved, since its next store may have run before the log heard from it.
    fn record_loss(&mut self, membership: &Membership, key: &PublicKey) {
        if self.contains(key) && membership.find_member(key).is_some_and(|member| member.store != StoreId::UNKNOWN) {
            self.sole_holders.extend(self.relays.iter().filter(|other| *other != key));
        }
    }

    /// Lists those of the `missing` relays, whose stores are unreachable or replaced, that may have the only copy of a
    /// post. Unless `is_up_to_date`, the log may have yet to record any of them as unobserved.
    pub fn list_irreplaceable_relays(&self, missing: &[PublicKey], is_up_to_date: bool) -> Vec<PublicKey> {
        let unobserved = Vec::from_iter(missing.iter().copied().filter(|key| !is_up_to_date || self.contains(key)));
        let has_pair = unobserved.len() > 1;
        unobserved.into_iter().filter(|key| has_pair || self.sole_holders.contains(key)).collect()
    }
}
