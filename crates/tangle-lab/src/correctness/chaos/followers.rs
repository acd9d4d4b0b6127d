//! New devices, which have only what the relays give them.

use std::sync::Arc;

use anyhow::{Context, Result};
use tangle_harness::{Device, Network};

use super::CONVERGENCE_LIMIT;
use super::setup::map_in_parallel;
use crate::correctness::check::record::Operation;
use crate::correctness::recording::{Recorder, RecordingClient};

/// People who are readers of every feed, and whose only device has never run.
pub struct Followers {
    unused_devices: Vec<Device>,
    /// The identity and contact of each.
    people: Vec<(String, String)>,
}

impl Followers {
    pub fn create(mut devices: Vec<Device>, network: &Network) -> Result<Self> {
        let people = map_in_parallel(&mut devices, |device| {
            let name = device.name.clone();
            device.init(&["--offline", "--name", &name, "--network", &network.ticket], "")?;
            let contact = device.run_json(&["--offline", "contact"])?;
            Ok((device.account.identity.clone(), contact["contact"].as_str().context("no contact")?.to_owned()))
        })?;
        Ok(Self { unused_devices: devices, people })
    }

    pub fn grant_reading(&self, owner: &mut RecordingClient, feed: &str) -> Result<()> {
        self.people
            .iter()
            .try_for_each(|(identity, contact)| owner.grant_role(feed, (identity, contact), "reader", true))
    }

    pub fn start_next(&mut self, feeds: &[String], recorder: &Arc<Recorder>) -> Result<(Device, RecordingClient)> {
        let mut follower = self.unused_devices.pop().context("no unused follower is left")?;
        recorder.record_instant(&follower.name, Operation::Disconnected);
        follower.start()?;
        feeds.iter().try_for_each(|feed| follower.api.follow_feed(feed))?;
        let mut client = RecordingClient::new(&follower.name, &follower.data_directory, recorder);
        client.record_account(feeds)?;
        Ok((follower, client))
    }

    /// Reads `feeds` from the relays. The caller has stopped all other devices.
    pub fn read_back(&mut self, feeds: &[String], recorder: &Arc<Recorder>) -> Result<()> {
        let (follower, mut client) = self.start_next(feeds, recorder)?;
        // The read-back happens also after a timeout, and the checker decides.
        follower.api.send_request(
            "GET",
            &format!("/v1/status?wait=current&timeout_s={}", CONVERGENCE_LIMIT.as_secs()),
            &[],
            &[],
        )?;
        client.read_final_state(feeds, true)
    }
}
