//! Generates a feed whose owner writes with many keys on many branches.

use bytes::Bytes;
use rand::{Rng, RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tangle_core::{
    Header, KeyLevel, Kind, Post, PostId, SecretKey, Signature, TangleId, VerifiedPost, create_identity_root,
    sign_consent, sign_post,
};

pub const BODY_BYTES: usize = 200;
const PARENT_COUNT: usize = 3;

pub struct SingleOwnerFeed {
    pub id: TangleId,
    /// The identity log and the feed's root.
    pub setup_posts: Vec<VerifiedPost>,
    /// For each key: the key, its proof and its latest post.
    writers: Vec<(SecretKey, PostId, PostId)>,
    template: Header,
    rng: ChaCha8Rng,
}

impl SingleOwnerFeed {
    pub fn new(seed: u64, key_count: usize) -> anyhow::Result<Self> {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let recovery_key = SecretKey::generate(&mut rng);
        let mut setup_posts = vec![create_identity_root(&recovery_key)];
        let (identity, level) = (setup_posts[0].id(), KeyLevel::Standard);
        let mut header = setup_posts[0].header().clone();
        (header.tangle, header.identity, header.key_proof) = (Some(identity), Some(identity), Some(identity));
        header.timestamp = 1_800_000_000_000;
        let mut keys = Vec::new();
        for index in 0..key_count {
            let key = SecretKey::generate(&mut rng);
            let consent = sign_consent(&key, &identity, &header.key, level, &[]);
            header.parents = vec![setup_posts[index].id()];
            header.kind = Kind::AddKey { key: key.public_key(), level, scope: Vec::new(), consent };
            setup_posts.push(sign_post(header.clone(), Bytes::new(), &recovery_key)?);
            keys.push((key, setup_posts[index + 1].id()));
        }
        let (key, key_proof) = &keys[key_count - 1];
        let (links, kind) = (vec![*key_proof], Kind::FeedRoot { is_public: false, nonce: rng.random() });
        header = Header {
            tangle: None,
            key: key.public_key(),
            parents: vec![],
            links,
            key_proof: Some(*key_proof),
            kind,
            ..header
        };
        setup_posts.push(sign_post(header.clone(), Bytes::new(), key)?);
        let id = setup_posts[key_count + 1].id();
        let template = Header { tangle: Some(id), links: vec![], role_proof: Some(id), kind: Kind::Content, ..header };
        let writers = keys.into_iter().map(|(key, key_proof)| (key, key_proof, id)).collect();
        Ok(Self { id, setup_posts, writers, template, rng })
    }

    /// Returns the next content post. Without `is_signed` its signature is a placeholder, which saves minutes where
    /// nothing verifies it.
    pub fn generate_post(&mut self, is_signed: bool) -> anyhow::Result<VerifiedPost> {
        let authors: [usize; PARENT_COUNT] = std::array::from_fn(|_| self.rng.random_range(0..self.writers.len()));
        let mut parents = authors.map(|author| self.writers[author].2).to_vec();
        parents.sort_unstable();
        parents.dedup();
        let mut body = vec![0; BODY_BYTES];
        self.rng.fill_bytes(&mut body);
        self.template.timestamp += 100;
        let (key, key_proof, latest_post) = &mut self.writers[authors[0]];
        let header = Header { key: key.public_key(), key_proof: Some(*key_proof), parents, ..self.template.clone() };
        let post = match is_signed {
            true => sign_post(header, body.into(), key)?,
            false => VerifiedPost::from_trusted_storage(Post::new(header, body, Signature([1; 64]))?),
        };
        *latest_post = post.id();
        Ok(post)
    }

    pub fn generate_posts(&mut self, count: usize, is_signed: bool) -> anyhow::Result<Vec<VerifiedPost>> {
        (0..count).map(|_| self.generate_post(is_signed)).collect()
    }
}
