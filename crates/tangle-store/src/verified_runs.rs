//! Remembers the identity posts that this process has verified, because every feed of a person links the same ones.

use std::sync::{Mutex, MutexGuard, PoisonError};

use foldhash::HashSet;
use tangle_core::{Post, VerifiedPost, verify_posts};

use crate::log::record::Marker;

/// What a hash table of 2^18 buckets holds, in 4.5 MB.
const MAX_GENERATION_RUNS: usize = 229_376;

/// A keyed hash of the IDs and signatures of a *run*: consecutive posts of one identity log. An ID covers the header.
type Fingerprint = u128;

#[derive(Default)]
struct Generations {
    young: HashSet<Fingerprint>,
    old: HashSet<Fingerprint>,
}

/// Changes no verdict, only its cost.
pub(crate) struct VerifiedRuns {
    /// Authors cannot predict it, so they cannot search for a collision.
    hash_key: [u8; 32],
    generations: Mutex<Generations>,
}

/// A post without its body is invalid although it has the same ID and signature.
fn is_whole_identity_post(post: &Post) -> bool {
    post.kind().is_in_identity_log() && !post.body().is_detached()
}

impl VerifiedRuns {
    pub fn new(marker: &Marker) -> Self {
        Self { hash_key: blake3::derive_key("tangle verified runs v1", marker), generations: Mutex::default() }
    }

    fn lock_generations(&self) -> MutexGuard<'_, Generations> {
        self.generations.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn compute_fingerprint(&self, run: &[Post]) -> Fingerprint {
        let mut hasher = blake3::Hasher::new_keyed(&self.hash_key);
        run.iter().for_each(|post| _ = hasher.update(&post.id().0).update(&post.signature().0));
        Fingerprint::from_le_bytes(hasher.finalize().as_bytes().as_chunks().0[0])
    }

    fn contains_run(&self, fingerprint: &Fingerprint) -> bool {
        let generations = self.lock_generations();
        generations.young.contains(fingerprint) || generations.old.contains(fingerprint)
    }

    fn insert_runs(&self, fingerprints: Vec<Fingerprint>) {
        let Generations { young, old } = &mut *self.lock_generations();
        if young.len() + fingerprints.len() > MAX_GENERATION_RUNS {
            std::mem::swap(young, old);
            young.clear();
        }
        young.extend(fingerprints);
    }

    /// Like [`verify_posts`], but checks no run again that it remembers.
    pub fn verify_posts(&self, posts: Vec<Post>) -> (Vec<VerifiedPost>, Vec<Post>) {
        if !posts.iter().any(is_whole_identity_post) {
            return verify_posts(posts);
        }
        let is_same_run = |left: &Post, right: &Post| {
            is_whole_identity_post(left) && is_whole_identity_post(right) && left.tangle() == right.tangle()
        };
        let (mut new_posts, mut new_fingerprints) = (Vec::with_capacity(posts.len()), Vec::new());
        for run in posts.chunk_by(is_same_run) {
            let fingerprint = is_whole_identity_post(&run[0]).then(|| self.compute_fingerprint(run));
            if !fingerprint.is_some_and(|fingerprint| self.contains_run(&fingerprint)) {
                new_fingerprints.extend(fingerprint);
                new_posts.extend_from_slice(run);
            }
        }
        let invalid = verify_posts(new_posts).1;
        if invalid.is_empty() {
            self.insert_runs(new_fingerprints);
        }
        // The invalid posts are a subsequence of `posts`, and equal posts are equally valid.
        let mut remaining = invalid.iter().peekable();
        let valid = posts.into_iter().filter(|post| remaining.next_if_eq(&post).is_none());
        (valid.map(VerifiedPost::from_trusted_storage).collect(), invalid)
    }
}

#[cfg(test)]
mod tests {
    use tangle_core::{Header, Kind, SecretKey, Signature, create_identity_root, sign_post};

    use super::*;

    #[test]
    fn a_remembered_run_changes_no_verdict() {
        let create_log = |seed| {
            let key = SecretKey::from_bytes([seed; 32]);
            let root = create_identity_root(&key).into_post();
            let (id, parents, kind) = (Some(root.id()), vec![root.id()], Kind::IdentityMerge);
            let header = Header { tangle: id, identity: id, key_proof: id, parents, kind, ..root.header().clone() };
            [root, sign_post(header, vec![seed; 300].into(), &key).unwrap().into_post()]
        };
        let (runs, [first, second]) = (VerifiedRuns::new(&[1; 8]), [1, 2].map(create_log));
        let forged = Post::new(first[1].header().clone(), first[1].body().clone(), Signature([1; 64])).unwrap();
        let forged_run = [first[0].clone(), forged];
        let detached_run = [first[0].clone(), first[1].without_body()];
        for _ in 0..2 {
            for left in [&forged_run, &detached_run, &first, &second] {
                for right in [&forged_run, &detached_run, &first, &second] {
                    let posts = [left.clone(), right.clone()].concat();
                    assert_eq!(runs.verify_posts(posts.clone()), verify_posts(posts));
                }
            }
        }
        let list_remembered = |logs: [&[Post; 2]; 2]| logs.map(|log| runs.contains_run(&runs.compute_fingerprint(log)));
        assert_eq!(list_remembered([&second, &forged_run]), [true, false]);
    }
}
