//! A feed of thousands of posts, so that transfers, repairs and graph loads take many steps and are interrupted.

use std::time::Duration;

use anyhow::Result;
use rand::Rng;

use super::Workload;
use crate::simulate::machine::Machine;
use crate::simulate::world::World;

pub const WORKLOAD: Workload = Workload {
    name: "long-history",
    probability: 0.01,
    actions: &[(3, publish_batch)],
    set_up: |world| {
        (0..6).try_for_each(|_| publish_batch(world).and_then(|()| world.run_for(Duration::from_millis(300))))
    },
    ..Workload::DEFAULT
};

fn publish_batch(world: &mut World) -> Result<()> {
    if let Some(host) = world.choose_host(Machine::is_awake_device) {
        let lengths = vec![20; world.rng.random_range(200..=1000)];
        world.publish_texts(host, world.feeds[0].0, &lengths);
    }
    Ok(())
}
