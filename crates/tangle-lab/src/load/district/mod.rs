//! A part of the city whose feeds have all of their members in it, so that one process derives and checks it alone.
//!
//! Relays cannot tell districts apart: each device picks any gateway, and a hash picks each tangle's homes.

mod feeds;
mod schedule;

use std::ops::Range;
use std::time::Duration;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

pub use self::schedule::RETURN_DURATION;
use super::{Population, SessionSpec};

const KEYS_PER_PERSON: usize = 4;
const FEEDS_PER_PERSON: f64 = 28.0;
const MIN_MEMBER_COUNT: f64 = 50.0;
const MAX_MEMBER_COUNT: f64 = 2000.0;
const ZIPF_EXPONENT: f64 = 0.7;

/// The devices of a share of the people are offline during `period`, and return within 10 s after it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CarrierOutage {
    pub period: Range<Duration>,
    pub share: f64,
}

/// The load of all districts together.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CitySpec {
    pub seed: u64,
    pub person_count: u32,
    pub district_count: u32,
    pub relay_count: usize,
    pub background_share: f64,
    /// The mean number of a shared feed's messages from before the load.
    pub history_post_count: u32,
    pub max_missed_post_count: u32,
    /// The posts a second in each period of the load.
    pub post_rates: Vec<(Range<Duration>, f64)>,
    pub reconnects_per_second: f64,
    pub duration: Duration,
    pub outages: Vec<CarrierOutage>,
}

pub struct District {
    /// The shared feeds, and then each person's identity log and personal feed.
    pub population: Population,
    pub sessions: Vec<SessionSpec>,
    pub size: DistrictSize,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DistrictSize {
    pub person_count: u64,
    pub key_count: u64,
    pub shared_feed_count: u64,
    pub membership_count: u64,
    /// The entries of all tangles before the load, with the identity posts that each feed links.
    pub entry_count: u64,
}

impl DistrictSize {
    pub fn merge(&mut self, other: &Self) {
        self.person_count += other.person_count;
        self.key_count += other.key_count;
        self.shared_feed_count += other.shared_feed_count;
        self.membership_count += other.membership_count;
        self.entry_count += other.entry_count;
    }
}

impl CitySpec {
    fn create_rng(&self, purpose: &str, district: u32, index: usize) -> ChaCha8Rng {
        let name = format!("tangle district {} {purpose} {district} {index}", self.seed);
        ChaCha8Rng::from_seed(blake3::hash(name.as_bytes()).into())
    }

    fn count_people(&self, district: u32) -> usize {
        (self.person_count / self.district_count + u32::from(district < self.person_count % self.district_count))
            as usize
    }

    /// Returns the number of shared feeds, which is the same in every district.
    fn count_feeds(&self) -> usize {
        let person_count = f64::from(self.person_count / self.district_count);
        let mean_size = (0..1000).map(|rank| get_feed_size(rank).min(person_count)).sum::<f64>() / 1000.0;
        (person_count * FEEDS_PER_PERSON / mean_size).ceil() as usize
    }

    /// Returns the city-wide rank, from 0 for the busiest, of a district's feed. The districts take turns.
    fn get_rank(&self, district: u32, feed: usize) -> usize {
        feed * self.district_count as usize + district as usize
    }

    /// Returns each feed's share of the city's posts.
    fn list_post_shares(&self, district: u32) -> Vec<f64> {
        let (get_weight, feed_count) = (|rank: usize| (rank as f64 + 1.0).powf(-ZIPF_EXPONENT), self.count_feeds());
        let total_weight: f64 = (0..feed_count * self.district_count as usize).map(get_weight).sum();
        (0..feed_count).map(|feed| get_weight(self.get_rank(district, feed)) / total_weight).collect()
    }

    /// Derives district `index`. Its time and memory follow that district's size.
    pub fn create_district(&self, index: u32) -> District {
        let (population, plans) = feeds::create_population(self, index);
        let person_count = population.people.len() as u64;
        let size = DistrictSize {
            person_count,
            key_count: person_count * KEYS_PER_PERSON as u64,
            shared_feed_count: plans.len() as u64,
            membership_count: plans.iter().map(|plan| plan.members.len() as u64).sum(),
            entry_count: population.feeds.iter().map(|feed| u64::from(feed.setup_checkpoint.count)).sum(),
        };
        District { sessions: schedule::create_sessions(self, index, &population, &plans), population, size }
    }
}

/// Returns Pareto quantiles with a mean of 189, at a golden-ratio sequence. The sizes of the busiest feeds, and so the
/// rate of deliveries, do not depend on the seed.
fn get_feed_size(rank: usize) -> f64 {
    let (quantile, min_quantile) =
        ((0.5 + rank as f64 * 0.618_033_988_749_895).fract(), MIN_MEMBER_COUNT / MAX_MEMBER_COUNT);
    (MIN_MEMBER_COUNT / (1.0 - quantile * (1.0 - min_quantile))).round()
}

#[cfg(test)]
mod tests {
    use tangle_core::encryption::{BodyKey, EncryptedBody, Epoch, EpochOrigin, IdentityEpoch, KeyPost, KeyRecord};

    use super::*;
    use crate::load::{Action, BODY_BYTES};

    fn create_spec(person_count: u32, district_count: u32) -> CitySpec {
        let duration = Duration::from_secs(100);
        CitySpec {
            seed: 1,
            person_count,
            district_count,
            relay_count: 3,
            background_share: 0.5,
            history_post_count: 10,
            max_missed_post_count: 100,
            post_rates: vec![(Duration::ZERO..duration, 20.0)],
            reconnects_per_second: 2.0,
            duration,
            outages: vec![CarrierOutage { period: Duration::from_secs(40)..Duration::from_secs(50), share: 0.3 }],
        }
    }

    #[test]
    fn whole_city_has_the_required_memberships_and_deliveries() {
        let spec = create_spec(2_000_000, 200);
        let shares = spec.list_post_shares(7);
        let sizes = Vec::from_iter((0..shares.len() * 200).map(get_feed_size));
        assert!(sizes.len().abs_diff(300_000) < 6000 && (sizes.iter().sum::<f64>() / 56e6 - 1.0).abs() < 0.01);
        let weights = Vec::from_iter((1..=sizes.len()).map(|rank| (rank as f64).powf(-ZIPF_EXPONENT)));
        let deliveries_per_post =
            sizes.iter().zip(&weights).map(|(size, weight)| size * weight).sum::<f64>() / weights.iter().sum::<f64>();
        assert!((180.0..210.0).contains(&deliveries_per_post), "{deliveries_per_post}");
        assert!(shares[0] > 50.0 * shares[shares.len() - 1]);
    }

    #[test]
    fn district_depends_on_the_seed_and_its_index_and_keeps_one_device_of_each_person_online() {
        let spec = create_spec(40, 2);
        let [first, repeated, other] = [0, 0, 1].map(|index| spec.create_district(index));
        let list_checkpoints =
            |district: &District| Vec::from_iter(district.population.feeds.iter().map(|feed| feed.setup_checkpoint));
        assert_eq!(list_checkpoints(&first), list_checkpoints(&repeated));
        assert!(list_checkpoints(&first).iter().all(|checkpoint| !list_checkpoints(&other).contains(checkpoint)));
        let mut online_counts = [0; 20];
        for session in &first.sessions {
            let mut is_online = !session.starts_offline;
            for (_, action) in &session.actions {
                assert_eq!(is_online, !matches!(action, Action::Reconnect | Action::Return));
                is_online = !matches!(action, Action::Leave | Action::Drop);
            }
            online_counts[session.person] += u32::from(is_online);
        }
        assert_eq!(online_counts, [1; 20]);
        assert!(first.sessions.iter().any(|session| session.missed_counts.iter().sum::<u32>() > 50));
    }

    #[test]
    fn device_key_opens_the_identity_epoch_the_feed_epoch_and_a_message() {
        let population = create_spec(10, 1).create_district(0).population;
        let (person, log) = (&population.people[7], population.feeds[0].lock_log().unwrap());
        let identity_post = person.log.last().unwrap();
        let envelopes = KeyRecord::split_body(identity_post.body().bytes_or_empty()).0.announcement.unwrap().2;
        let identity_epoch = IdentityEpoch::decode(identity_post).unwrap().epoch;
        let identity_secret = identity_epoch.open_envelopes(&person.devices[3].secret_key, envelopes).unwrap();

        let announcement = log.get_post(log.epoch.as_ref().unwrap().0);
        let Some(KeyPost::Epoch { commitment, parts }) = KeyPost::decode(announcement.body().bytes_or_empty()) else {
            panic!()
        };
        let origin = EpochOrigin {
            tangle: announcement.tangle(),
            identity: announcement.identity(),
            key: announcement.header().key,
        };
        let part_index = parts.get_addressed_index(&person.identity).unwrap();
        let envelopes = announcement.slices().iter().find_map(|slice| slice.get_part(part_index)).unwrap();
        let secret = Epoch { origin, commitment }.open_envelopes(&identity_secret.derive_identity_key(), &envelopes);

        let message = log.get_post(log.graph.len() - 1);
        let signer = (message.identity(), message.header().key);
        let key = BodyKey::derive(&secret.unwrap(), &message.tangle(), &message.header().parents[0], signer);
        let plaintext = key.decrypt_body(EncryptedBody::decode(message.body().bytes_or_empty()).unwrap());
        assert_eq!(plaintext.map(|plaintext| plaintext.len()), Some(BODY_BYTES));
    }
}
