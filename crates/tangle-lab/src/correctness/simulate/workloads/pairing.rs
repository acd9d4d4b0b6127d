//! Without faults, a pairing succeeds.

use anyhow::{Result, ensure};
use tangle_device::DeviceNode;

use super::Workload;
use crate::correctness::simulate::convergence::CONVERGENCE_TIMEOUT;
use crate::correctness::simulate::machine::Machine;
use crate::correctness::simulate::world::World;

pub const WORKLOAD: Workload =
    Workload { name: "pairing", probability: 0.05, after_convergence: pair_device, ..Workload::DEFAULT };

fn pair_device(world: &mut World) -> Result<()> {
    let Some(inviter) = world.choose_host(Machine::is_awake_device) else { return Ok(()) };
    let is_paired = world.pair_with_inviter(inviter, CONVERGENCE_TIMEOUT)?;
    // Convergence does not wait until a revoked device has learnt of its revocation, so it can still issue the invite.
    let (identity, history) =
        (world.network.get_node::<DeviceNode>(inviter).get_identity(), world.ledger.model.list_control_posts());
    let is_key_live = world.can_read(inviter, identity, &history, &history);
    ensure!(
        is_paired != Some(false) || !is_key_live,
        "a pairing with {} fails without faults",
        world.machines[inviter.0].address
    );
    world.check_convergence()
}
