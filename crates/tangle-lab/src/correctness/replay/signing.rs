//! Turns symbolic posts into signed ones.

use std::collections::{HashMap, HashSet};

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tangle_core::{
    ChangeBody, ChangeKind, Header, Kind, Post, PostId, SecretKey, encode_edit, sign_consent, sign_post,
};

use super::format_2::{TieBreaker, create_fields};
use super::scenario::SymbolicPost;

/// Returns the signed form of each post, or `None` where the post format cannot express it.
pub fn sign_symbolic_posts(posts: &[SymbolicPost]) -> Vec<Option<Post>> {
    let mut names = Names { ids: HashMap::new(), keys: HashMap::new(), rng: ChaCha8Rng::seed_from_u64(0) };
    let mut unsigned: HashSet<&str> = posts.iter().map(|post| post.id.as_str()).collect();
    let (mut signed, tie_breaker) = (vec![None; posts.len()], TieBreaker::new(posts));
    let mut pending: Vec<usize> = (0..posts.len()).rev().collect();
    // A scope or a subject may name a later post, whose ID is then needed first. If every pending
    // post needs another, the references are cyclic, and the first post gets placeholders.
    while !pending.is_empty() {
        let is_ready = |&index: &usize| {
            let post = &posts[index];
            iterate_references(post).all(|name| *name == post.id || !unsigned.contains(name.as_str()))
        };
        let index = pending.remove(pending.iter().rposition(is_ready).unwrap_or(pending.len() - 1));
        signed[index] = names.sign_symbolic_post(&posts[index], &tie_breaker);
        unsigned.remove(posts[index].id.as_str());
    }
    signed
}

fn iterate_references(post: &SymbolicPost) -> impl Iterator<Item = &String> {
    let lists =
        [&post.parents, &post.links, &post.subjects, &post.scope, &post.seniors, &post.kept].into_iter().flatten();
    lists
        .chain([&post.tangle, &post.identity])
        .chain(&post.key_proof)
        .chain(&post.role_proof)
        .chain(post.get_change().map(|(_, target)| target))
        .chain([&post.predecessor, &post.previous, &post.skip, &post.epoch].into_iter().flatten())
        .chain(post.spans.iter().map(|(head, _)| head))
}

struct Names {
    ids: HashMap<String, PostId>,
    keys: HashMap<String, SecretKey>,
    rng: ChaCha8Rng,
}

impl Names {
    /// Returns the ID of a signed post, or else a placeholder that no post has.
    fn get_id(&mut self, name: &str) -> PostId {
        *self.ids.entry(name.to_owned()).or_insert_with(|| PostId(self.rng.random()))
    }

    fn list_ids(&mut self, names: &[String]) -> Vec<PostId> {
        names.iter().map(|name| self.get_id(name)).collect()
    }

    fn get_key(&mut self, name: &str) -> &SecretKey {
        self.keys.entry(name.to_owned()).or_insert_with(|| SecretKey::generate(&mut self.rng))
    }

    fn sign_symbolic_post(&mut self, post: &SymbolicPost, tie_breaker: &TieBreaker) -> Option<Post> {
        let kind = self.create_kind(post)?;
        let is_identity_root = kind == Kind::IdentityRoot;
        // A root has no field for its tangle, and an `identity_root` none for its identity.
        if kind.is_root() != (post.tangle == post.id) || (is_identity_root && post.identity != post.id) {
            return None;
        }
        let format_2 = match post.version {
            Some(2) => Some(Box::new(create_fields(post, &kind, |name| self.get_id(name))?)),
            _ => None,
        };
        let header = Header {
            tangle: (!kind.is_root()).then(|| self.get_id(&post.tangle)),
            identity: (!is_identity_root).then(|| self.get_id(&post.identity)),
            key: self.get_key(&post.key).public_key(),
            timestamp: post.timestamp,
            parents: self.list_ids(&post.parents),
            links: self.list_ids(&post.links),
            key_proof: post.key_proof.as_deref().map(|name| self.get_id(name)),
            role_proof: post.role_proof.as_deref().map(|name| self.get_id(name)),
            kind,
            format_2,
        };
        // The body keeps posts distinct whose other fields are equal.
        let body = match post.get_change() {
            Some((ChangeKind::Edit, target)) => encode_edit(self.get_id(target), post.id.clone().into()).ok()?.0,
            Some((kind, target)) => ChangeBody { kind, target: self.get_id(target), legacy_text: None }.encode(),
            None => Bytes::from(post.id.clone()),
        };
        // Nothing in format 2 depends on the timestamp.
        let key = self.get_key(&post.key);
        let mut attempts = (header.timestamp..=u64::MAX)
            .map_while(|timestamp| sign_post(Header { timestamp, ..header.clone() }, body.clone(), key).ok());
        let signed = attempts.find(|signed| tie_breaker.is_in_interval(post, &signed.id()))?;
        self.ids.insert(post.id.clone(), signed.id());
        Some(signed.into_post())
    }

    fn create_kind(&mut self, post: &SymbolicPost) -> Option<Kind> {
        let level = post.level.as_deref();
        Some(match (post.kind.as_str(), post.subjects.as_slice(), level, post.scope.is_empty()) {
            ("identity_root", [], None, true) => Kind::IdentityRoot,
            ("identity_merge", [], None, true) => Kind::IdentityMerge,
            ("feed_root", [], None, true) => Kind::FeedRoot { is_public: false, nonce: [0; 16] },
            ("key_notice", [], None, true) => Kind::KeyNotice,
            ("content", [], None, true) => Kind::Content,
            ("merge", [], None, true) => Kind::Merge,
            ("control_merge", [], None, true) => Kind::ControlMerge,
            ("add_key", [subject], Some(level), _) => {
                let (level, scope) = (level.parse().ok()?, self.list_ids(&post.scope));
                let (identity, issuing_key) = (self.get_id(&post.identity), self.get_key(&post.key).public_key());
                let key = self.get_key(subject);
                let consent = sign_consent(key, &identity, &issuing_key, level, &scope);
                Kind::AddKey { key: key.public_key(), level, scope, consent }
            }
            ("revoke_key", subjects, None, true) => {
                Kind::RevokeKey { keys: subjects.iter().map(|name| self.get_key(name).public_key()).collect() }
            }
            ("grant", subjects, Some(role), true) => {
                Kind::Grant { identities: self.list_ids(subjects), role: role.parse().ok()? }
            }
            ("revoke", subjects, role, true) => {
                Kind::Revoke { identities: self.list_ids(subjects), kept_role: role.map(str::parse).transpose().ok()? }
            }
            _ => return None,
        })
    }
}
