//! Devices in the background, whose posts wait at the homes and at the gateways while those fail.

use std::time::Duration;

use anyhow::Result;
use rand::Rng;

use super::{Scenario, read_final_states};

/// A gateway that is a home of a feed defers none of its posts.
pub const RELAY_COUNT: usize = 7;
const FEED_COUNT: usize = 3;
/// It exceeds the timeout between relays.
const PAUSE_DURATION: Duration = Duration::from_secs(3);

/// Just after a saved post, its serving home and a reader's gateway are killed or paused. The readers stay in the background.
pub fn run_background(scenario: &mut Scenario) -> Result<()> {
    let mut author = scenario.start_person("author")?;
    let feeds = (0..FEED_COUNT).map(|_| scenario.create_feed(&mut author)).collect::<Result<Vec<_>>>()?;
    let mut phones = Vec::new();
    for name in ["first-phone", "second-phone"] {
        phones.push(scenario.link_device(name, &author, "standard")?);
    }
    scenario.wait_until_replicated(&[&author])?;
    phones.iter().try_for_each(|phone| phone.device.api.set_background(true))?;
    for (index, feed) in feeds.iter().enumerate() {
        // The first post ends the quiet period, and the gateways tell the homes with their next heartbeats.
        scenario.publish_saved(&mut author, feed)?;
        std::thread::sleep(Duration::from_secs(1));
        let gateway = scenario.fleet.find_gateway(&phones[scenario.rng.random_range(0..phones.len())].device);
        let home = scenario.fleet.list_homes(feed)?[0];
        feeds.iter().try_for_each(|feed| scenario.publish_saved(&mut author, feed))?;
        let relay = if index == 0 { gateway? } else { home };
        if index == 2 {
            scenario.record_fault(&format!("pause relay {relay}"));
            scenario.fleet.network.relays[relay].process.pause()?;
            std::thread::sleep(PAUSE_DURATION);
            scenario.fleet.network.relays[relay].process.resume()?;
        } else {
            scenario.kill_relays([relay]);
            scenario.publish_saved(&mut author, feed)?;
            scenario.fleet.network.relays[relay].start()?;
        }
    }
    let mut users = Vec::from_iter([&mut author].into_iter().chain(&mut phones));
    scenario.observe_convergence(&mut users)?;
    read_final_states(&mut users)
}
