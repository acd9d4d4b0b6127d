//! First pages, read markers and muting, across crashes of the devices and losses of the relays.

use std::time::Instant;

use anyhow::{Result, ensure};
use serde_json::{Value, json};

use super::{CONVERGENCE_LIMIT, STEP_TIMEOUT, Scenario};
use crate::correctness::check::record::Operation;

/// A laptop reads and mutes a feed and is killed, while its person's phone is off and the relays fail.
pub fn run_read_markers(scenario: &mut Scenario) -> Result<()> {
    let mut owner = scenario.start_person("owner")?;
    let feed = scenario.create_feed(&mut owner)?;
    let mut laptop = scenario.add_writer(&mut owner, &feed, "laptop", true)?;
    let mut phone = scenario.link_device("phone", &laptop, "standard")?;
    (0..3).try_for_each(|_| scenario.publish_saved(&mut owner, &feed))?;
    scenario.wait_until_converged(&[&owner, &laptop])?;
    scenario.wait_until_replicated(&[&owner, &laptop])?;
    phone.device.process.kill();
    scenario.kill_relays([0]);
    let path = format!("/v1/feeds/{feed}");
    laptop.device.api.call::<()>("PUT", &format!("{path}/read-marker"), Value::Null)?;
    laptop.device.api.call::<Value>("PATCH", &path, json!({ "is_muted": true }))?;
    laptop.client.record_instant(Operation::ReadAndMuted { feed: feed.clone() });
    laptop.restart_with(&[])?;
    scenario.wipe_relay(1)?;
    scenario.fleet.network.relays[..2].iter_mut().try_for_each(|relay| relay.start().map(drop))?;
    scenario.publish_saved(&mut owner, &feed)?;
    phone.restart_with(&[])?;
    std::thread::sleep(CONVERGENCE_LIMIT);
    for user in [&laptop, &phone] {
        let state: Value = user.device.api.get(&path)?;
        let (unread_count, is_muted) = (state["unread_count"].as_u64().unwrap_or(u64::MAX), state["is_muted"] == true);
        user.client.record_instant(Operation::ReadState { feed: feed.clone(), unread_count, is_muted });
    }
    scenario.wait_until_replicated(&[&owner])
}

/// A newcomer to a long feed replies as soon as it has a message, and is killed. It continues without one of the relays.
pub fn run_first_page(scenario: &mut Scenario) -> Result<()> {
    let mut owner = scenario.start_person("owner")?;
    let feed = scenario.create_feed(&mut owner)?;
    (0..12).try_for_each(|_| owner.client.publish_batch(&feed, 250))?;
    let mut newcomer = scenario.start_person("newcomer")?;
    let contact = newcomer.device.api.get_status()?.contact;
    owner.client.grant_role(&feed, (newcomer.get_identity(), &contact), "writer", true)?;
    scenario.publish_saved(&mut owner, &feed)?;
    scenario.wait_until_replicated(&[&owner])?;

    newcomer.follow_feed(&feed)?;
    // `wait_until` polls too slowly to interrupt the download.
    let start = Instant::now();
    while !newcomer.device.api.get_feed(&feed).is_ok_and(|feed| feed.post_count > 0 && feed.role.is_some()) {
        ensure!(start.elapsed() < STEP_TIMEOUT, "the newcomer has no message after {STEP_TIMEOUT:?}");
    }
    newcomer.client.publish_post(&feed, None)?;
    newcomer.restart_with(&["--offline"])?;
    newcomer.read_timelines()?;
    newcomer.client.publish_post(&feed, None)?;
    let relay_index = rand::Rng::random_range(&mut scenario.rng, 0..super::RELAY_COUNT);
    scenario.kill_relays([relay_index]);
    scenario.publish_saved(&mut owner, &feed)?;
    newcomer.device.api.set_online(true)?;
    scenario.publish_saved(&mut newcomer, &feed)?;
    scenario.fleet.network.relays[relay_index].start()?;
    scenario.observe_convergence(&mut [&mut owner, &mut newcomer])?;
    super::read_final_states(&mut [&mut owner, &mut newcomer])
}
