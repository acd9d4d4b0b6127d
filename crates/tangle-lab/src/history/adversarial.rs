//! Histories within the format's limits that are expensive for a naive implementation of the rules.

use bytes::Bytes;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tangle_core::limits::{MAX_PARENTS, MAX_PROOF_CHAIN_LENGTH, MAX_SUBJECTS};
use tangle_core::{IdentityId, KeyLevel, Kind, PostId, Role, TangleId};

use super::{Author, Draft, Person, START_TIME_MS};

/// Adds posts to a new feed. The size is about the number of concurrent grants or revocations.
type Case = fn(&mut AdversarialHistory, usize);

pub const ADVERSARIAL_CASES: [(&str, Case); 10] = [
    ("key-chain", build_key_chain),
    ("delegation-chain", build_delegation_chain),
    ("long-identity-log", build_long_identity_log),
    ("app-keys-and-issuer-revocations", build_app_keys_and_issuer_revocations),
    ("grants-and-revocations", build_grants_and_revocations),
    ("regrants-and-backdated-revocations", build_regrants_and_backdated_revocations),
    ("grants-and-key-notices", build_grants_and_key_notices),
    ("wide-grants-and-revocations", build_wide_grants_and_revocations),
    ("wide-merges", build_wide_merges),
    ("rejected-and-missing-ancestors", build_rejected_and_missing_ancestors),
];

/// The posts of one feed in arrival order, and the verdicts that they must get.
pub struct AdversarialHistory {
    pub feed: TangleId,
    pub drafts: Vec<Draft>,
    pub rejected_count: usize,
    pub held_count: usize,
    owner: Author,
    rng: ChaCha8Rng,
}

impl AdversarialHistory {
    pub fn generate(case: Case, size: usize, seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let person = Person::generate(1, &mut rng);
        let root = person.draft_feed_root(false, Bytes::new());
        let (feed, drafts) = (root.id(), [person.log, vec![root]].concat());
        let owner = person.devices[0].with_role(feed, feed);
        let mut history = Self { feed, drafts, rejected_count: 0, held_count: 0, owner, rng };
        case(&mut history, size);
        history
    }

    fn add_post(&mut self, author: &Author, kind: Kind, parents: &[PostId], links: &[PostId]) -> PostId {
        let timestamp = START_TIME_MS + self.drafts.len() as u64;
        let draft = author.draft_post(kind, timestamp, parents.to_vec(), links.to_vec(), Bytes::new());
        let id = draft.id();
        self.drafts.push(draft);
        id
    }

    fn add_concurrent_posts(&mut self, count: usize, author: &Author, kind: &Kind, parent: PostId) -> Vec<PostId> {
        (0..count).map(|_| self.add_post(author, kind.clone(), &[parent], &[])).collect()
    }

    /// Grants `role` to a new person with two devices. Returns the person, the second device and the grant.
    fn add_member(&mut self, issuer: &Author, role: Role, parent: PostId) -> (Person, Author, PostId) {
        let mut person = Person::generate(2, &mut self.rng);
        let head = person.get_head();
        self.drafts.extend(person.log.iter().cloned());
        person.log.clear();
        let grant = self.add_post(issuer, Kind::Grant { identities: vec![person.identity], role }, &[parent], &[head]);
        let author = person.devices[1].with_role(self.feed, grant);
        (person, author, grant)
    }

    /// Posts once under each of `grants`, with only that grant as the parent.
    fn use_grants(&mut self, author: &Author, grants: &[PostId]) {
        for &grant in grants {
            self.add_post(&author.with_role(self.feed, grant), Kind::Content, &[grant], &[]);
        }
    }
}

fn create_revoke(identities: &[IdentityId]) -> Kind {
    Kind::Revoke { identities: identities.to_vec(), kept_role: None }
}

fn create_writer_grant(identities: &[IdentityId]) -> Kind {
    Kind::Grant { identities: identities.to_vec(), role: Role::Writer }
}

/// Each key adds the next, far past the chain limit, and posts once.
fn build_key_chain(history: &mut AdversarialHistory, size: usize) {
    let (mut person, _, grant) = history.add_member(&history.owner.clone(), Role::Writer, history.feed);
    let mut device = person.devices[0].clone();
    for _ in 0..size {
        device = person.add_key(&device, KeyLevel::Manage, Vec::new(), device.key_proof, &mut history.rng);
        history.drafts.extend(person.log.last().cloned());
        history.add_post(&device.with_role(history.feed, grant), Kind::Content, &[grant], &[device.key_proof]);
    }
    history.rejected_count = 2 * size.saturating_sub(MAX_PROOF_CHAIN_LENGTH - 1);
}

/// The first admin of a longest chain is revoked many times, while the last posts and tries to extend the chain.
fn build_delegation_chain(history: &mut AdversarialHistory, size: usize) {
    let (_, first, mut tip) = history.add_member(&history.owner.clone(), Role::Admin, history.feed);
    let mut last = first.clone();
    for _ in 1..MAX_PROOF_CHAIN_LENGTH {
        (_, last, tip) = history.add_member(&last, Role::Admin, tip);
    }
    for _ in 0..size {
        let revocation = history.add_post(&history.owner.clone(), create_revoke(&[first.identity]), &[tip], &[]);
        history.add_post(&last, Kind::Content, &[revocation], &[]);
        history.add_post(&last, create_writer_grant(&[first.identity]), &[tip], &[]);
    }
    history.rejected_count = size;
}

/// One feed post links a deep identity log, which arrives newest first.
fn build_long_identity_log(history: &mut AdversarialHistory, size: usize) {
    let (mut person, author, grant) = history.add_member(&history.owner.clone(), Role::Writer, history.feed);
    let device = person.devices[1].clone();
    let head =
        (0..20 * size).fold(device.key_proof, |parent, _| person.append_post(&device, Kind::IdentityMerge, parent));
    history.add_post(&author, Kind::Content, &[grant], &[head]);
    history.drafts.extend(person.log.into_iter().rev());
}

/// R3 for keys: every revocation of a device cancels every app key that it added.
fn build_app_keys_and_issuer_revocations(history: &mut AdversarialHistory, size: usize) {
    let (mut person, _, grant) = history.add_member(&history.owner.clone(), Role::Writer, history.feed);
    let [manager, issuer] = [0, 1].map(|index| person.devices[index].clone());
    for _ in 0..size {
        let kind = Kind::RevokeKey { keys: vec![issuer.secret_key.public_key()] };
        let revocation = person.append_post(&manager, kind, issuer.key_proof);
        history.drafts.extend(person.log.last().cloned());
        history.add_post(&manager.with_role(history.feed, grant), Kind::Merge, &[grant], &[revocation]);
    }
    for _ in 0..size {
        let app = person.add_key(&issuer, KeyLevel::App, vec![history.feed], issuer.key_proof, &mut history.rng);
        history.drafts.extend(person.log.last().cloned());
        history.add_post(&app.with_role(history.feed, grant), Kind::Content, &[grant], &[app.key_proof]);
    }
}

/// R2: every revocation of one member cancels every grant of it, and it posts under each grant.
fn build_grants_and_revocations(history: &mut AdversarialHistory, size: usize) {
    let owner = history.owner.clone();
    let (_, member, grant) = history.add_member(&owner, Role::Writer, history.feed);
    history.add_concurrent_posts(size, &owner, &create_revoke(&[member.identity]), grant);
    let grants = history.add_concurrent_posts(size, &owner, &create_writer_grant(&[member.identity]), grant);
    history.use_grants(&member, &grants);
}

/// The exception of R2: a removed admin backdates revocations, and none cancels the later grants.
fn build_regrants_and_backdated_revocations(history: &mut AdversarialHistory, size: usize) {
    let owner = history.owner.clone();
    let (_, admin, admin_grant) = history.add_member(&owner, Role::Admin, history.feed);
    let (_, member, grant) = history.add_member(&owner, Role::Writer, admin_grant);
    let removal = history.add_post(&owner, create_revoke(&[admin.identity]), &[grant], &[]);
    let mut grants = Vec::new();
    for _ in 0..size {
        let backdated = history.add_post(&admin, create_revoke(&[member.identity]), &[grant], &[]);
        grants.push((history.add_post(&owner, create_writer_grant(&[member.identity]), &[removal], &[]), backdated));
    }
    for (grant, backdated) in grants {
        history.add_post(&member.with_role(history.feed, grant), Kind::Content, &[grant, backdated], &[]);
    }
}

/// R4: every notice of a stolen key cancels every grant that the key issued.
fn build_grants_and_key_notices(history: &mut AdversarialHistory, size: usize) {
    let (mut person, stolen, admin_grant) = history.add_member(&history.owner.clone(), Role::Admin, history.feed);
    let (_, member, grant) = history.add_member(&stolen, Role::Writer, admin_grant);
    let manager = person.devices[0].clone();
    let revocation =
        person.append_post(&manager, Kind::RevokeKey { keys: vec![stolen.secret_key.public_key()] }, stolen.key_proof);
    history.drafts.extend(person.log);
    for _ in 0..size {
        history.add_post(&manager.with_role(history.feed, admin_grant), Kind::KeyNotice, &[grant], &[revocation]);
    }
    let grants = history.add_concurrent_posts(size, &stolen, &create_writer_grant(&[member.identity]), grant);
    history.use_grants(&member, &grants);
}

/// Concurrent grants and revocations that each name the most subjects.
fn build_wide_grants_and_revocations(history: &mut AdversarialHistory, size: usize) {
    let owner = history.owner.clone();
    let subjects: Vec<IdentityId> = (0..MAX_SUBJECTS).map(|_| PostId(history.rng.random())).collect();
    let first = history.add_post(&owner, create_writer_grant(&subjects), &[history.feed], &[]);
    for _ in 0..size / 5 {
        history.add_post(&owner, create_revoke(&subjects), &[first], &[]);
        history.add_post(&owner, create_writer_grant(&subjects), &[first], &[]);
    }
}

/// A reader's merges each have a new authorization state: the most parents, among many control posts.
fn build_wide_merges(history: &mut AdversarialHistory, size: usize) {
    let (_, reader, grant) = history.add_member(&history.owner.clone(), Role::Reader, history.feed);
    let notices = history.add_concurrent_posts(4 * size, &reader, &Kind::KeyNotice, grant);
    for _ in 0..size {
        let parents: Vec<PostId> = notices.choose_multiple(&mut history.rng, MAX_PARENTS).copied().collect();
        history.add_post(&reader, Kind::Merge, &parents, &[]);
    }
}

/// A stranger's two deep chains arrive newest first. One ends at a rejected post, the other at none.
fn build_rejected_and_missing_ancestors(history: &mut AdversarialHistory, size: usize) {
    let stranger = Person::generate(1, &mut history.rng).devices[0].with_role(history.feed, history.feed);
    let start = history.drafts.len();
    for first_parent in [history.feed, PostId(history.rng.random())] {
        (0..10 * size).fold(first_parent, |parent, _| history.add_post(&stranger, Kind::Content, &[parent], &[]));
    }
    history.drafts[start..].reverse();
    (history.rejected_count, history.held_count) = (10 * size, 10 * size);
}
