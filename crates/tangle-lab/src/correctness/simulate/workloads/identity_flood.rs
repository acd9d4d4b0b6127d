//! A stolen key, revoked or not, adds a megabyte of app keys to its person's identity log. The person's other devices
//! must still converge, and recovery by the phrase must work.

use anyhow::{Result, ensure};
use bytes::Bytes;
use rand::Rng;
use tangle_core::limits::MAX_SCOPE_FEEDS;
use tangle_core::{Header, KeyLevel, Kind, Post, SecretKey, TangleId, sign_consent, sign_post};
use tangle_store::MemoryDisk;

use super::Workload;
use crate::correctness::simulate::convergence::CONVERGENCE_TIMEOUT;
use crate::correctness::simulate::machine::Machine;
use crate::correctness::simulate::world::World;

const APP_KEY_COUNT: usize = 135;

pub const WORKLOAD: Workload = Workload {
    name: "identity-flood",
    probability: 0.02,
    faults: &[(40, flood_identity_log)],
    set_up: |world| {
        // Scaled, the log alone would exceed the limit of a send queue.
        world.network.set_queue_scale(1);
        world.link_device()
    },
    after_convergence: recover_victim,
    ..Workload::DEFAULT
};

#[derive(Default)]
pub struct State {
    victim: Option<usize>,
}

/// The thief uploads for some seconds, and then destroys the device.
fn flood_identity_log(world: &mut World) -> Result<()> {
    if world.state.identity_flood.victim.is_some() {
        return Ok(());
    }
    let Some(host) = world.choose_loss("flooded_identity_log", Machine::is_awake_device) else { return Ok(()) };
    let machine = &world.machines[host.0];
    let (Some(person), Some(stolen_key)) = (machine.person, machine.secret_key.clone()) else { return Ok(()) };
    let (identity, key) = (world.people[person].identity, stolen_key.public_key());
    let adds_key = |post: &&Post| matches!(post.kind(), Kind::AddKey { key: added, .. } if *added == key);
    let Some(key_proof) = world.ledger.model.iterate_valid_posts().find(adds_key).map(Post::id) else { return Ok(()) };
    let mut posts: Vec<Post> = Vec::new();
    for _ in 0..APP_KEY_COUNT {
        let mut scope: Vec<_> = (0..MAX_SCOPE_FEEDS).map(|_| TangleId::from_bytes(world.rng.random())).collect();
        scope.sort_unstable();
        let (app_key, level) = (SecretKey::generate(&mut world.rng), KeyLevel::App);
        let consent = sign_consent(&app_key, &identity, &key, level, &scope);
        let header = Header {
            tangle: Some(identity),
            identity: Some(identity),
            key,
            timestamp: world.get_true_unix_ms(),
            parents: [posts.last().map_or(key_proof, Post::id)].into_iter().collect(),
            links: Default::default(),
            key_proof: Some(key_proof),
            role_proof: None,
            kind: Kind::AddKey { key: app_key.public_key(), level, scope, consent },
            format_2: None,
        };
        posts.push(sign_post(header, Bytes::new(), &stolen_key)?.into());
    }
    world.state.identity_flood.victim = Some(person);
    world.submit_posts(host, identity, posts);
    let duration = world.rng.random_range(std::time::Duration::ZERO..CONVERGENCE_TIMEOUT / 2);
    world.run_for(duration)?;
    world.replace_disk(host, MemoryDisk::new());
    (world.machines[host.0].secret_key, world.machines[host.0].backup) = (None, None);
    Ok(())
}

fn recover_victim(world: &mut World) -> Result<()> {
    let is_known = |person: &usize| world.round.settled_posts.contains_key(&world.people[*person].identity);
    let Some(person) = world.state.identity_flood.victim.filter(is_known) else { return Ok(()) };
    let host = world.add_device_machine(person);
    ensure!(world.recover_identity(host, person, CONVERGENCE_TIMEOUT)?, "recovery by the phrase fails without a fault");
    world.check_convergence()
}
