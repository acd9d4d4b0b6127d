//! Signs a district's identity logs, and its encrypted feeds with their grants and history.

use bytes::Bytes;
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use tangle_core::encryption::{Audience, Epoch, EpochOrigin, EpochSecret, KeyPost, KeyRecord, build_key_parts};
use tangle_core::{IdentityId, Kind, PostId, Role};

use super::{CitySpec, KEYS_PER_PERSON, get_feed_size};
use crate::history::{self, FeedBuilder, START_TIME_MS};
use crate::load::feed::{Feed, FeedLog};
use crate::load::population::{Person, Population, create_body};

/// What the schedule needs of a shared feed.
pub(super) struct FeedPlan {
    /// Each member's index and role proof. The first is the owner.
    pub members: Vec<(usize, PostId)>,
    pub post_share: f64,
    /// The number of messages that end the log before the load.
    pub history_count: u32,
}

/// Returns a person with an identity epoch that is sealed to all of its keys.
fn generate_person(rng: &mut ChaCha8Rng) -> history::Person {
    let mut person = history::Person::generate(KEYS_PER_PERSON, rng);
    let (secret, author) = (EpochSecret::generate(rng), &person.devices[0]);
    let origin =
        EpochOrigin { tangle: person.identity, identity: person.identity, key: author.secret_key.public_key() };
    let keys =
        Vec::from_iter([&person.recovery].into_iter().chain(&person.devices).map(|key| key.secret_key.public_key()));
    let epoch = Epoch::from_secret(origin, &secret);
    let envelopes = epoch.seal_envelopes(&secret, &keys);
    let announcement = Some((epoch.commitment, secret.derive_identity_key().public_key(), &envelopes[..]));
    let body = KeyRecord { announcement, ..KeyRecord::default() }.build_body(&[]);
    let timestamp = START_TIME_MS + person.log.len() as u64;
    person.log.push(author.draft_post(Kind::IdentityMerge, timestamp, vec![person.get_head()], Vec::new(), body));
    person
}

/// The first of `members` creates the feed, grants each other one the writer role and announces the epoch. Any key of
/// any member then writes each of the `history_count` messages. Also returns the members' role proofs.
fn create_feed(
    (authors, people): (&[history::Person], &[Person]),
    members: &[usize],
    history_count: u32,
    rng: &mut ChaCha8Rng,
) -> (Feed, Vec<(usize, PostId)>) {
    let (mut builder, root) = FeedBuilder::new(&authors[members[0]], false, rng.random(), START_TIME_MS, Bytes::new());
    let (id, mut posts, mut proofs) = (builder.id, Vec::new(), Vec::new());
    for (position, &member) in members.iter().enumerate() {
        let grant =
            if position == 0 { root.clone() } else { builder.grant_role([&authors[member].log[..]], Role::Writer) };
        posts.extend(people[member].log.iter().cloned().chain([grant.sign()]));
        proofs.push((member, grant.id()));
    }
    let mut log = FeedLog::new(id);
    log.append_posts(posts, None);

    let (secret, owner, past) = (EpochSecret::generate(rng), &builder.owner, log.graph.get_next_past());
    let origin = EpochOrigin { tangle: id, identity: owner.identity, key: owner.secret_key.public_key() };
    let epoch = Epoch::from_secret(origin, &secret);
    let recipients = members.iter().map(|&member| people[member].identity).flat_map(|identity| {
        past.list_recipient_keys(&[id], &identity, &Audience::AllMembers).into_iter().map(move |key| (identity, key))
    });
    let parts = build_key_parts((&epoch, &secret), Bytes::new(), recipients.collect()).expect("2,000 envelopes fit");
    let body = KeyPost::Epoch { commitment: epoch.commitment, parts: parts.root }.encode();
    let parents = vec![log.graph.get_id(log.graph.len() - 1)];
    let announcement = owner.draft_post(Kind::Merge, START_TIME_MS, parents, Vec::new(), body).sign();
    log.epoch = Some((log.graph.len(), secret));
    log.append_posts(vec![announcement.with_slices(parts.slices)], None);

    for timestamp in (START_TIME_MS..).step_by(1000).take(history_count as usize) {
        let &(member, role_proof) = proofs.choose(rng).expect("a feed has an owner");
        let author = people[member].devices[rng.random_range(0..KEYS_PER_PERSON)].with_role(id, role_proof);
        log.append_message((&author, timestamp), vec![log.graph.len() - 1], (&create_body(rng), None), rng);
    }
    let setup_count = log.graph.len();
    (Feed::from_log(members[0], log, setup_count), proofs)
}

/// Returns the members of the district's feed `index`, of whom the first is the owner, and the feed's generator.
fn select_members(spec: &CitySpec, district: u32, index: usize) -> (Vec<usize>, ChaCha8Rng) {
    let (person_count, mut rng) = (spec.count_people(district), spec.create_rng("feed", district, index));
    let member_count = (get_feed_size(spec.get_rank(district, index)) as usize).min(person_count);
    (rand::seq::index::sample(&mut rng, person_count, member_count).into_vec(), rng)
}

impl CitySpec {
    /// Lists the owner of each district's first feed. The operator vouches for these, and grants do so for everybody else.
    pub fn list_organizers(&self) -> Vec<IdentityId> {
        let derive_organizer = |district| {
            let index = select_members(self, district, 0).0[0];
            generate_person(&mut self.create_rng("person", district, index)).identity
        };
        (0..self.district_count).map(derive_organizer).collect()
    }
}

pub(super) fn create_population(spec: &CitySpec, district: u32) -> (Population, Vec<FeedPlan>) {
    let (person_count, shares) = (spec.count_people(district), spec.list_post_shares(district));
    let generate = |index| generate_person(&mut spec.create_rng("person", district, index));
    let authors: Vec<_> = (0..person_count).into_par_iter().map(generate).collect();
    let people: Vec<_> = authors.par_iter().map(Person::from).collect();
    let total_history_count = f64::from(spec.history_post_count) * shares.len() as f64 * f64::from(spec.district_count);
    let create_shared_feed = |(index, &post_share): (usize, &f64)| {
        let (members, mut rng) = select_members(spec, district, index);
        let history_count = (total_history_count * post_share).round() as u32;
        let (feed, members) = create_feed((&authors, &people), &members, history_count, &mut rng);
        (feed, FeedPlan { members, post_share, history_count })
    };
    let (mut feeds, plans): (Vec<_>, Vec<_>) =
        shares.par_iter().enumerate().with_max_len(1).map(create_shared_feed).unzip();
    let create_own_tangles = |(index, person): (usize, &Person)| {
        let mut log = FeedLog::new(person.identity);
        log.append_posts(person.log.clone(), None);
        let personal_feed =
            create_feed((&authors, &people), &[index], 1, &mut spec.create_rng("own", district, index)).0;
        [Feed::from_log(index, log, person.log.len() as u32), personal_feed]
    };
    feeds.par_extend(people.par_iter().enumerate().flat_map_iter(create_own_tangles));
    (Population { people, feeds }, plans)
}
