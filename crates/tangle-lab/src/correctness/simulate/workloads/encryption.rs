//! The guarantees of encryption, against an adversary who has every byte that any machine stored.

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};
use tangle_core::encryption::KeyPost;
use tangle_core::{IdentityId, Post, PostId, SecretKey};
use tangle_device::{AccessWarning, DeviceNode, Plaintext};
use tangle_virtual::HostId;

use super::Workload;
use crate::correctness::reference::History;
use crate::correctness::reference::encryption::{KeyMaterial, Secrets, decrypt_body, find_epoch, find_violation};
use crate::correctness::simulate::ledger::Entry;
use crate::correctness::simulate::machine::Machine;
use crate::correctness::simulate::world::World;

pub const CHECKS: Workload = Workload {
    name: "encryption",
    probability: 1.0,
    after_commit: check_commit,
    check_convergence: check_members_read,
    after_convergence: check_adversary,
    ..Workload::DEFAULT
};

/// Concurrent grants, revocations and recoveries, between which devices publish and so announce epochs.
pub const ROTATIONS: Workload = Workload {
    name: "rotations",
    actions: &[
        (60, World::publish_posts),
        (30, World::grant_role),
        (20, World::revoke_member),
        (12, World::revoke_device),
        (10, World::link_device),
        (4, World::recover_device),
        (25, World::toggle_online),
    ],
    ..Workload::DEFAULT
};

#[derive(Default)]
pub struct State {
    material: KeyMaterial,
    checked_posts: History,
    /// The key posts whose parts are all in `material`.
    complete_posts: History,
    /// What the recovery keys and the device keys of all people open, as far as it has been needed.
    secrets: Secrets,
    /// By post, the posts whose texts its author had just read.
    pub read_posts: BTreeMap<PostId, Vec<PostId>>,
}

impl World {
    /// Returns the body of `post`, decrypted with the keys of all people.
    pub fn decrypt_body(&mut self, post: &Post) -> Option<Vec<u8>> {
        if find_epoch(post).is_some_and(|epoch| !self.state.encryption.secrets.contains_key(&epoch)) {
            self.open_all_epochs();
        }
        decrypt_body(post, &self.state.encryption.secrets)
    }

    fn open_all_epochs(&mut self) {
        let keys = Vec::from_iter(self.list_secret_keys().into_iter().map(|(_, key)| key));
        let state = &mut self.state.encryption;
        state.secrets = state.material.open_all(&keys, std::mem::take(&mut state.secrets));
    }

    fn list_secret_keys(&self) -> Vec<(IdentityId, SecretKey)> {
        let list_keys = self.people.iter().flat_map(|person| {
            person.keys.iter().cloned().chain([person.phrase.derive_recovery_key()]).map(|key| (person.identity, key))
        });
        list_keys.collect()
    }

    /// Iterates over the encrypted posts that honest devices signed, each with its epoch.
    fn iterate_encrypted_posts(&self) -> impl Iterator<Item = (&Post, PostId)> {
        let posts = self.ledger.model.iterate_valid_posts().filter(|post| !self.explicit_grants.contains(&post.id()));
        posts.filter_map(|post| {
            Some((post, find_epoch(post).filter(|id| self.state.encryption.material.epochs.contains_key(id))?))
        })
    }
}

fn check_commit(world: &mut World, host: HostId, entries: &[Entry]) -> Result<()> {
    for (tangle, post) in entries {
        let (state, id, mut post) = (&mut world.state.encryption, post.id(), post.clone());
        let mut is_new = state.checked_posts.insert(id);
        if KeyPost::decode(post.body().bytes_or_empty()).is_some() && !state.complete_posts.contains(&id) {
            // A read can fail with an injected disk fault. Another machine's copy is read then.
            let store = world.machines[host.0].get_store(&mut world.network);
            if let Ok(Some(index)) = store.read_graph(tangle, |graph| graph.get_index(&id))
                && let Ok(mut posts) = store.read_posts_with_slices(tangle, index..index + 1, usize::MAX)
                && let Some(copy) = posts.pop()
            {
                let required_ids =
                    copy.body().get_parts_root().map_or(Vec::new(), |root| root.list_required_slices(None));
                let is_complete = required_ids.iter().all(|id| copy.slices().iter().any(|slice| slice.id() == *id));
                state.complete_posts.extend(is_complete.then_some(id));
                (post, is_new) = (copy, true);
            }
        }
        if is_new && !world.explicit_grants.contains(&id) {
            state.material.insert_post(&post);
            if let Some(violation) = find_violation(&world.ledger.model, &post) {
                bail!("{} {id} in tangle {tangle} {violation}", post.kind().name());
            }
        }
    }
    Ok(())
}

/// Every member's device decrypts a post to the same bytes, unless none of them can. The author's devices can decrypt a
/// saved post, unless one asks for the recovery phrase.
fn check_members_read(world: &mut World) -> Result<()> {
    let history: History = world.list_fleet_posts().into_values().flatten().collect();
    let posts = world.iterate_encrypted_posts().filter(|(post, _)| post.body().get_parts_root().is_none());
    let samples = BTreeMap::from_iter(
        posts.filter(|(post, _)| history.contains(&post.id())).map(|(post, epoch)| (epoch, post.clone())),
    );
    for post in samples.values() {
        let (feed, mut results, mut phrase_requests) = (post.tangle(), BTreeMap::new(), Vec::new());
        for host in world.list_hosts(Machine::is_awake_device) {
            let is_reader = world.can_read(host, feed, &history, &history);
            let node = world.network.get_node::<DeviceNode>(host);
            if is_reader && (node.is_feed_followed(&feed) || node.is_feed_list(&feed)) {
                results.insert(world.machines[host.0].address.clone(), node.decrypt_body(post)?);
                if post.header().identity == Some(node.get_identity()) {
                    phrase_requests
                        .push(node.get_status().access_warnings.contains(&AccessWarning::IncompleteRecovery));
                }
            }
        }
        let is_saved = world.ledger.saved_posts.contains(&(feed, post.id()));
        let has_author = !phrase_requests.is_empty() && !phrase_requests.contains(&true);
        if (is_saved && has_author) || results.values().any(|result| *result != Plaintext::AwaitingKey) {
            let expected = world.decrypt_body(post).map(|bytes| Plaintext::Available(bytes.into()));
            results.retain(|_, result| Some(&*result) != expected.as_ref());
            ensure!(results.is_empty(), "post {} of feed {feed} reads as {results:.60?}", post.id());
            *world.outcome.counts.entry("checked_epochs").or_default() += 1;
        }
    }
    Ok(())
}

/// For each post, the adversary has all keys whose access the revocations in its past end, or those in the past of an
/// epoch under which its author had read a post, and the epochs that those keys announced. A grant counts wherever it is, because a new grant opens the history.
fn check_adversary(world: &mut World) -> Result<()> {
    world.open_all_epochs();
    let (model, state, all_keys) = (&world.ledger.model, &world.state.encryption, world.list_secret_keys());
    let (mut opened_by_case, mut protected_count) = (BTreeMap::new(), 0);
    for (post, epoch) in world.iterate_encrypted_posts() {
        let (feed, past) = (post.tangle(), model.get_control_past(&post.id()).expect("the post is valid"));
        let revocations = model.list_revocations().iter().map(Post::id);
        let read_posts = state.read_posts.get(&post.id()).into_iter().flatten();
        let read_epochs = History::from_iter(read_posts.filter_map(|id| find_epoch(model.get_valid_post(id)?)));
        let pasts = Vec::from_iter(read_epochs.iter().filter_map(|id| model.get_control_past(id)).chain([past]));
        let unknown_revocations: History =
            revocations.filter(|id| !pasts.iter().any(|past| past.contains(id))).collect();
        protected_count += u64::from(unknown_revocations.len() < model.list_revocations().len());
        let opened =
            opened_by_case.entry((feed, unknown_revocations)).or_insert_with_key(|(_, unknown_revocations)| {
                let history = &model.list_control_posts() - unknown_revocations;
                let is_revoked = |(identity, key): &&(IdentityId, SecretKey)| {
                    !model.is_key_live(*identity, key.public_key(), &history)
                        || !model.has_live_role(feed, *identity, &history)
                };
                let keys = Vec::from_iter(all_keys.iter().filter(is_revoked).map(|(_, key)| key.clone()));
                let mut announced = state.secrets.clone();
                announced
                    .retain(|id, _| keys.iter().any(|key| key.public_key() == state.material.epochs[id].origin.key));
                state.material.open_all(&keys, announced)
            });
        ensure!(!opened.contains_key(&epoch), "revoked keys decrypt post {} of feed {feed}", post.id());
    }
    *world.outcome.counts.entry("posts_encrypted_after_revocations").or_default() += protected_count;
    Ok(())
}
