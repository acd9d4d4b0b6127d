//! Discovery by mDNS. It runs in a private network namespace, so that nothing is announced on real interfaces.

use tangle_harness::{Device, Harness, Result, rerun_test_in_namespace};

use crate::support::{CONVERGENCE_TIMEOUT, create_harness};

fn start_discovering(device: &mut Device) -> Result<()> {
    let mut invocation =
        device.create_invocation(&["daemon", "--json", "--api", "127.0.0.1:0", "--listen", "0.0.0.0:0"]);
    invocation.environment.push(("TANGLE_NO_DISCOVERY".into(), "false".into()));
    device.process.invocation = invocation;
    device.process.spawn()?;
    device.process.wait_until_ready()?;
    device.api = device.read_api_file()?;
    Ok(())
}

fn start_person(harness: &Harness, name: &str) -> Result<Device> {
    let mut device = harness.create_device(name);
    device.init_identity(name, None)?;
    start_discovering(&mut device)?;
    Ok(device)
}

#[test]
fn discovered_devices_stay_live_without_a_relay() -> Result<()> {
    if rerun_test_in_namespace("local_network::discovered_devices_stay_live_without_a_relay") {
        return Ok(());
    }
    let harness = create_harness()?;
    let (owner, mut member) = (start_person(&harness, "Wu Lin")?, start_person(&harness, "Zhao Min")?);
    let (outsider, stranger) = (start_person(&harness, "Outsider")?, start_person(&harness, "Stranger")?);
    let feed = owner.api.create_feed("Garden", false)?;
    owner.api.publish(&feed, "before")?;
    outsider.api.follow_feed(&feed)?;
    owner.api.add_member(&feed, &member.api, "writer")?;
    harness.wait_until_converged(&feed, &[&owner, &member], CONVERGENCE_TIMEOUT)?;
    member.api.publish(&feed, "live")?;
    harness.wait_until_converged(&feed, &[&owner, &member], CONVERGENCE_TIMEOUT)?;
    member.process.kill();
    owner.api.publish(&feed, "missed")?;
    start_discovering(&mut member)?;
    assert_eq!(harness.wait_until_converged(&feed, &[&owner, &member], CONVERGENCE_TIMEOUT)?.len(), 3);

    harness.wait_until("the others have met the devices", CONVERGENCE_TIMEOUT, || {
        Ok(outsider.api.get_status()?.extra["local_peer_count"] == 2 && stranger.api.get_status()?.bytes_received > 0)
    })?;
    assert_eq!(outsider.api.get_feed(&feed)?.post_count, 0);
    assert_eq!(stranger.api.get_status()?.extra["local_peer_count"], 0);
    Ok(())
}
