//! The bytes that groups of identities have stored on this relay, and the rule that bounds them.

use foldhash::HashMap;
use tangle_core::IdPrefix;
use tangle_store::Store;

use crate::limits::{MAX_UNWRITTEN_ACCOUNTS, STORAGE_COUNTER_STEP_BYTES};
use crate::values::{read_value, write_value};

/// Followed by an [`Account`] in postcard.
const COUNTER_PREFIX: &[u8] = b"relay/ledger/";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize)]
pub(super) enum Account {
    /// A vouched identity, with all that have it in their chains.
    Sponsor(IdPrefix),
    /// An identity that nobody has vouched for. Its revocation uploads count under its key instead.
    Stranger(IdPrefix),
    AllStrangers,
    /// What the revoked keys of a stranger have uploaded, before or after their revocation.
    RevokedKeys(IdPrefix),
    /// Other people's posts that a stranger has uploaded. They are unverified when they are charged, so anybody could use up
    /// an account of the author that they name.
    Carried(IdPrefix),
}

impl Account {
    /// Lists the accounts of the stranger `identity`. Each is limited separately.
    pub fn list_stranger_accounts(identity: IdPrefix) -> [Self; 3] {
        [Self::Stranger(identity), Self::RevokedKeys(identity), Self::Carried(identity)]
    }

    fn get_counter_name(&self) -> Vec<u8> {
        postcard::to_extend(self, COUNTER_PREFIX.to_vec()).expect("writing to a Vec cannot fail")
    }
}

/// Tells whether `byte_count` more bytes fit, given the `usages` of the uploader and of each group that contains it.
///
/// The limit applies to their sum. So a group can use only as much as it leaves free for the rest of its parent group.
fn is_within_limit(usages: impl Iterator<Item = u64>, byte_count: u64, limit: u64) -> bool {
    usages.map(|usage| usage.saturating_add(byte_count)).fold(0, u64::saturating_add) <= limit
}

/// A restart forgets less than [`STORAGE_COUNTER_STEP_BYTES`] of each account. A group's account has the sum all the same.
#[derive(Default)]
pub(super) struct Ledger {
    unwritten_bytes: HashMap<Account, u64>,
}

impl Ledger {
    pub fn get_usage(&self, store: &Store, account: Account) -> u64 {
        let written_bytes: u64 = read_value(store, &account.get_counter_name()).unwrap_or(0);
        written_bytes + self.unwritten_bytes.get(&account).unwrap_or(&0)
    }

    pub fn sum_stranger_usage(&self, store: &Store, identity: IdPrefix) -> u64 {
        Account::list_stranger_accounts(identity).into_iter().map(|account| self.get_usage(store, account)).sum()
    }

    /// Moves up to `byte_count` bytes of the stranger `identity` to the account of its revoked keys, within `limit`.
    pub fn release_revoked_bytes(&mut self, store: &mut Store, identity: IdPrefix, byte_count: u64, limit: u64) {
        let (source, destination) = (Account::Stranger(identity), Account::RevokedKeys(identity));
        let [own_bytes, revoked_bytes] = [source, destination].map(|account| self.get_usage(store, account));
        let byte_count = byte_count.min(own_bytes).min(limit.saturating_sub(revoked_bytes));
        if byte_count > 0 {
            self.set_usage(store, source, own_bytes - byte_count);
            self.set_usage(store, destination, revoked_bytes + byte_count);
        }
    }

    pub fn has_room(
        &self,
        store: &Store,
        accounts: impl Iterator<Item = Account>,
        byte_count: u64,
        limit: u64,
    ) -> bool {
        is_within_limit(accounts.map(|account| self.get_usage(store, account)), byte_count, limit)
    }

    pub fn add_bytes(&mut self, store: &mut Store, accounts: impl Iterator<Item = Account>, byte_count: u64) {
        for account in accounts {
            let unwritten_bytes = self.unwritten_bytes.entry(account).or_default();
            *unwritten_bytes += byte_count;
            if *unwritten_bytes >= STORAGE_COUNTER_STEP_BYTES {
                self.set_usage(store, account, self.get_usage(store, account));
            }
        }
        if self.unwritten_bytes.len() > MAX_UNWRITTEN_ACCOUNTS {
            let mut amounts = Vec::from_iter(self.unwritten_bytes.values().copied());
            let median = *amounts.select_nth_unstable(MAX_UNWRITTEN_ACCOUNTS / 2).1;
            self.unwritten_bytes.retain(|_, byte_count| *byte_count > median);
        }
    }

    pub fn set_usage(&mut self, store: &mut Store, account: Account, byte_count: u64) {
        let name = account.get_counter_name();
        if byte_count >= STORAGE_COUNTER_STEP_BYTES {
            self.unwritten_bytes.remove(&account);
            return write_value(store, &name, &byte_count);
        }
        self.unwritten_bytes.insert(account, byte_count);
        if store.get_value(&name).is_some() {
            store.delete_value(&name);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Node 0 is a sponsor, and node 1 one of its invitees, who makes a random tree of further identities and uploads as all of them.
    #[test]
    fn no_tree_of_identities_exceeds_the_limit_or_takes_the_room_of_its_siblings() {
        const LIMIT: u64 = 100_000;
        for seed in 0..50 {
            let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
            let (mut chains, mut usages) = (vec![vec![0], vec![1, 0]], vec![0, 0]);
            for _ in 0..3000 {
                let mut chain = chains[rng.random_range(1..chains.len())].clone();
                if rng.random() {
                    chain.insert(0, chains.len());
                    chains.push(chain.clone());
                    usages.push(0);
                }
                let byte_count = rng.random_range(1..200);
                if is_within_limit(chain.iter().map(|&node| usages[node]), byte_count, LIMIT) {
                    chain.iter().for_each(|&node| usages[node] += byte_count);
                }
            }
            assert!((LIMIT / 4..=LIMIT / 2).contains(&usages[0]), "seed {seed}: {}", usages[0]);
            assert!(is_within_limit([0, usages[0]].into_iter(), LIMIT / 4, LIMIT), "seed {seed}");
        }
    }
}
