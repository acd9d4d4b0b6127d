//! Read markers and muting, across crashes of the devices and losses of the relays.

use anyhow::Result;
use serde_json::{Value, json};

use super::{CONVERGENCE_LIMIT, Scenario};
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
