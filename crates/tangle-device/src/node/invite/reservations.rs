//! Which device may spend an invite's uses. The limit holds in any partition.
//!
//! The issuing device starts out holding all uses, and admits people by itself. Once it has released that hold, any
//! admin's device first posts a reservation for the person. It grants the role only if, after two homes have the
//! reservation, a new quorum read shows no more grants and reservations than the limit. Of two such reads, the later one
//! sees both reservations.
//!
//! The issuing device keeps a share of the uses, which it spends without relays. The share counts like that many
//! reservations, and only shrinks. A post that lowers it follows the grants that have spent it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tangle_core::{IdentityId, PostId, PublicKey};

use super::body::{InviteId, PersonTag};
use super::ticket::truncate_bytes;
use crate::node::values::encode_record;

/// The issuing device keeps one in this many of an invite's uses. Nobody else can spend those while it is away.
const SHARE_DIVISOR: u32 = 5;

/// Returns the most that the issuing device keeps. It is at most half of the unspent uses, so never the last one.
pub(super) fn compute_max_share(max_use_count: u32, use_count: u32) -> u32 {
    (max_use_count / SHARE_DIVISOR).min(max_use_count.saturating_sub(use_count) / 2)
}

pub(super) fn compute_person_tag(invite: &InviteId, identity: &IdentityId) -> PersonTag {
    truncate_bytes(&blake3::derive_key("tangle v2 invite reservation tag", &encode_record(&(invite, identity))))
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Reservation {
    pub signer: PublicKey,
    /// The people who have been neither granted nor released.
    pub tags: BTreeSet<PersonTag>,
}

/// What the posts of one invite say about its unspent uses.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Reservations {
    /// Whether the invite was announced with a hold. Those of earlier releases were not.
    pub has_hold: bool,
    /// The least share that the issuing device has posted. The first such post ends the hold.
    pub posted_share: Option<u32>,
    /// On the issuing device, the uses of `posted_share` that it has spent since.
    pub spent_count: u32,
    pub posts: BTreeMap<PostId, Reservation>,
}

impl Reservations {
    pub fn is_held(&self) -> bool {
        self.has_hold && self.posted_share.is_none()
    }

    pub fn get_share(&self) -> u32 {
        self.posted_share.unwrap_or(0).saturating_sub(self.spent_count)
    }

    /// A repeated or earlier post changes nothing.
    pub fn apply_share(&mut self, count: u32) {
        if self.posted_share.is_none() || count <= self.get_share() {
            (self.posted_share, self.spent_count) = (Some(count), 0);
        }
    }

    /// Only the signer of a reservation knows that it has not granted it, so no other key can release it.
    pub fn release_tags(&mut self, signer: &PublicKey, post: &PostId, tags: &[PersonTag]) {
        if let Some(reservation) = self.posts.get_mut(post).filter(|reservation| reservation.signer == *signer) {
            reservation.tags.retain(|tag| !tags.contains(tag));
        }
        self.posts.retain(|_, reservation| !reservation.tags.is_empty());
    }
}

/// Who has reserved a use for a person. The last that applies counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Reserver {
    OtherDevice,
    ThisDevice,
    /// This device, and a quorum read has followed the reservation.
    Confirmed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum UseDecision {
    Admit,
    Reserve,
    AwaitConfirmation,
    /// Concurrent reservations exceed the limit, so one of their devices must release its own.
    Conflict,
    /// This device may not spend a use at present.
    Unavailable,
    UsedUp,
}

/// One device's view of an invite's uses.
#[derive(Clone, Debug)]
pub(super) struct UseState {
    pub max_use_count: u32,
    pub use_count: u32,
    pub is_held: bool,
    /// The unspent uses that the issuing device may have kept.
    pub share: u32,
    pub is_issuer: bool,
    /// Whether the feed is current, and two of its homes can confirm a reservation.
    pub is_current: bool,
    /// Without the people who have been granted.
    pub reservers: BTreeMap<PersonTag, Reserver>,
}

impl UseState {
    /// `has_use` tells whether the invite has admitted the person before. A use is a person, so they take no other.
    pub fn decide_use(&self, tag: &PersonTag, has_use: bool) -> UseDecision {
        match self.decide_without_share(tag, has_use) {
            UseDecision::Unavailable if self.is_issuer && self.share > 0 => UseDecision::Admit,
            decision => decision,
        }
    }

    fn decide_without_share(&self, tag: &PersonTag, has_use: bool) -> UseDecision {
        let claimed_count = self.use_count.saturating_add(self.share).saturating_add(self.reservers.len() as u32);
        let is_within_limit = claimed_count <= self.max_use_count;
        match self.reservers.get(tag) {
            _ if has_use => UseDecision::Admit,
            _ if self.use_count >= self.max_use_count => UseDecision::UsedUp,
            _ if self.is_held && self.is_issuer => UseDecision::Admit,
            _ if self.is_held => UseDecision::Unavailable,
            Some(Reserver::Confirmed) if is_within_limit => UseDecision::Admit,
            _ if !self.is_current => UseDecision::Unavailable,
            Some(Reserver::Confirmed | Reserver::ThisDevice) if !is_within_limit => UseDecision::Conflict,
            Some(Reserver::ThisDevice) => UseDecision::AwaitConfirmation,
            // The other device may have stopped, and a second reservation for one person takes no further use.
            Some(Reserver::OtherDevice) if is_within_limit => UseDecision::Reserve,
            None if claimed_count < self.max_use_count => UseDecision::Reserve,
            _ => UseDecision::Unavailable,
        }
    }

    /// Counts the admission of a person who had no use, and for whom the decision is `Admit`.
    pub fn add_use(&mut self, tag: &PersonTag) {
        if self.decide_without_share(tag, false) != UseDecision::Admit {
            self.share -= 1;
        }
        self.use_count += 1;
        self.reservers.remove(tag);
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const DEVICE_COUNT: usize = 3;
    const PERSON_COUNT: u8 = 6;

    #[derive(Clone, Copy, PartialEq)]
    enum Post {
        Grant(u8),
        Reservation(u8),
        Release(u8),
        Share(u32),
    }

    /// Each device's posts form a chain, of which the homes and each other device have a prefix.
    #[derive(Default)]
    struct Model {
        chains: [Vec<Post>; DEVICE_COUNT],
        saved_counts: [usize; DEVICE_COUNT],
        known_counts: [[usize; DEVICE_COUNT]; DEVICE_COUNT],
        confirmed_counts: [usize; DEVICE_COUNT],
        /// What the issuing device has left. It is `None` during the hold.
        share: Option<u32>,
    }

    impl Model {
        fn list_granted(&self, counts: [usize; DEVICE_COUNT]) -> BTreeSet<u8> {
            let posts = self.chains.iter().zip(counts).flat_map(|(chain, count)| &chain[..count]);
            posts.filter_map(|post| if let Post::Grant(person) = post { Some(*person) } else { None }).collect()
        }

        /// Saves the posts of `device`. With `is_quorum_read` it then gets all saved posts, and otherwise perhaps none.
        fn confirm_posts(&mut self, device: usize, is_quorum_read: bool) {
            self.saved_counts[device] = self.chains[device].len();
            self.confirmed_counts[device] = self.chains[device].len();
            for other in (0..DEVICE_COUNT).filter(|_| is_quorum_read) {
                self.known_counts[device][other] = self.known_counts[device][other].max(self.saved_counts[other]);
            }
        }

        /// Posts a share of at most `count`.
        fn post_share(&mut self, count: u32, max_use_count: u32) {
            let unspent_count = max_use_count.saturating_sub(self.list_granted(self.known_counts[0]).len() as u32);
            let count = count.min(self.share.unwrap_or(unspent_count));
            self.share = Some(count);
            self.add_post(0, Post::Share(count));
        }

        fn handle_request(&mut self, device: usize, person: u8, max_use_count: u32, is_current: bool) {
            let (counts, mut reservers) = (self.known_counts[device], BTreeMap::new());
            let granted = self.list_granted(counts);
            for (signer, chain) in self.chains.iter().enumerate() {
                for (index, post) in chain[..counts[signer]].iter().enumerate() {
                    let Post::Reservation(reserved) = *post else { continue };
                    if !granted.contains(&reserved) && !chain[index..counts[signer]].contains(&Post::Release(reserved))
                    {
                        let own = if index < self.confirmed_counts[device] {
                            Reserver::Confirmed
                        } else {
                            Reserver::ThisDevice
                        };
                        let reserver = if signer == device { own } else { Reserver::OtherDevice };
                        let entry = reservers.entry([reserved; 12]).or_insert(reserver);
                        *entry = reserver.max(*entry);
                    }
                }
            }
            let get_count = |post: &Post| if let Post::Share(count) = post { Some(*count) } else { None };
            let is_issuer = device == 0;
            let share =
                if is_issuer { self.share } else { self.chains[0][..counts[0]].iter().filter_map(get_count).min() };
            let (is_held, share) = (share.is_none(), share.unwrap_or(0));
            let use_count = granted.len() as u32;
            let mut state = UseState { max_use_count, use_count, is_held, share, is_issuer, is_current, reservers };
            match state.decide_use(&[person; 12], granted.contains(&person)) {
                UseDecision::Admit if !granted.contains(&person) => {
                    state.add_use(&[person; 12]);
                    self.share = self.share.map(|previous| previous - (share - state.share));
                    self.add_post(device, Post::Grant(person));
                }
                UseDecision::Reserve => self.add_post(device, Post::Reservation(person)),
                UseDecision::Conflict => self.add_post(device, Post::Release(person)),
                _ => {}
            }
        }

        fn add_post(&mut self, device: usize, post: Post) {
            self.chains[device].push(post);
            self.known_counts[device][device] += 1;
        }
    }

    /// Returns the limit, and the number of admitted people after random steps and then a round without faults.
    fn run_model(seed: u64, is_quorum_read: bool) -> (usize, usize) {
        let (rng, mut model) = (&mut ChaCha8Rng::seed_from_u64(seed), Model::default());
        let max_use_count = rng.random_range(1..PERSON_COUNT.into());
        for _ in 0..90 {
            let (device, other) = (rng.random_range(0..DEVICE_COUNT), rng.random_range(0..DEVICE_COUNT));
            match rng.random_range(0..10) {
                0 => model.post_share(rng.random_range(0..5), max_use_count),
                1 | 2 => model.confirm_posts(device, is_quorum_read),
                3 => {
                    let count = rng.random_range(model.known_counts[device][other]..=model.chains[other].len());
                    model.known_counts[device][other] = count;
                }
                _ => {
                    model.handle_request(device, rng.random_range(0..PERSON_COUNT), max_use_count, rng.random_bool(0.8))
                }
            }
        }
        for (device, person) in
            (0..4 * DEVICE_COUNT).flat_map(|step| (0..PERSON_COUNT).map(move |person| (step % DEVICE_COUNT, person)))
        {
            (0..2 * DEVICE_COUNT).for_each(|step| model.confirm_posts(step % DEVICE_COUNT, true));
            model.handle_request(device, person, max_use_count, true);
        }
        (max_use_count as usize, model.list_granted(model.chains.each_ref().map(Vec::len)).len())
    }

    #[test]
    fn devices_admit_exactly_the_limit_in_any_order_of_events() {
        for seed in 0..5000 {
            let (max_use_count, admitted_count) = run_model(seed, true);
            assert_eq!(admitted_count, max_use_count, "seed {seed}");
        }
    }

    #[test]
    fn the_limit_rests_on_the_quorum_read() {
        assert!((0..5000).map(|seed| run_model(seed, false)).any(|(limit, admitted_count)| admitted_count > limit));
    }
}
