//! What an operator does to a running network.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand::seq::IndexedRandom;
use tangle_harness::{Fleet, Harness, Invocation, Process, Relay};
use tangle_relay::{Enrolment, EnrolmentState, RelayOptions};

use super::setup::{Cluster, SETUP_TIMEOUT, SHORT_SUBSTITUTE_DELAY, get_relay_address, set_substitute_delay};

const WEIGHTS: [u32; 3] = [200, 1000, 4000];

/// Adds and removes relays in turn, during faults. With each, it changes a weight and replaces the operator key.
#[derive(Default)]
pub struct RosterChanger {
    change_count: usize,
    is_addition_pending: bool,
    /// Whether the added relay makes its own key.
    is_volunteer: bool,
    /// The index of a draining relay, and the command that removes it.
    removal: Option<(usize, Process)>,
    /// The commands that the faults may fail without consequence.
    optional_commands: Vec<Process>,
    /// The relays that are absent or removed.
    stopped_relays: BTreeSet<usize>,
    backups: BTreeMap<usize, PathBuf>,
}

impl RosterChanger {
    /// Kills the relays from `first_index` on for good, each once the others have copied the share of the one before.
    pub fn abandon_relays(&mut self, cluster: &mut Cluster, first_index: usize) -> Result<()> {
        let fleet = &mut cluster.fleet;
        for index in first_index..fleet.network.relays.len() {
            fleet.network.relays[index].wipe()?;
            self.stopped_relays.insert(index);
            std::thread::sleep(SHORT_SUBSTITUTE_DELAY + Duration::from_secs(1));
            fleet.wait_until_replicated(SETUP_TIMEOUT)?;
        }
        for relay in fleet.network.relays[..first_index].iter_mut().filter(|_| !self.stopped_relays.is_empty()) {
            set_substitute_delay(relay, RelayOptions::default().substitute_delay)?;
            relay.process.hang_up()?;
        }
        Ok(())
    }

    pub fn list_relays(&self, cluster: &Cluster) -> Vec<usize> {
        (0..cluster.fleet.network.relays.len()).filter(|index| !self.stopped_relays.contains(index)).collect()
    }

    /// Makes the commands use a backup key, which stays valid whether or not a replacement of the operator key succeeds.
    pub fn use_backup_key(&self, fleet: &mut Fleet) -> Result<()> {
        if self.change_count == 0 {
            let directory = fleet.harness.allocate_path("backup-key");
            fleet.run_network_command(&["create-key", "backup", "--output-dir", &directory.to_string_lossy()])?;
            fleet.network.directory = directory;
        }
        Ok(())
    }

    pub fn back_up_relays(&mut self, cluster: &Cluster) -> Result<()> {
        for index in self.list_relays(cluster) {
            self.backups.insert(index, create_backup(&cluster.fleet.harness, &cluster.fleet.network.relays[index])?);
        }
        Ok(())
    }

    /// A relay that was added since the backups stays empty.
    pub fn restore_relay(&self, cluster: &mut Cluster, index: usize) -> Result<()> {
        let Fleet { harness, network, .. } = &mut cluster.fleet;
        self.backups.get(&index).map_or(Ok(()), |backup| restore_backup(harness, &mut network.relays[index], backup))
    }

    /// Returns a description of the change. Its command may fail, because the faults can stop all relays.
    pub fn start_change(&mut self, cluster: &mut Cluster, rng: &mut impl Rng) -> Result<String> {
        let description = self.add_or_remove_relay(cluster, rng)?;
        let index = *self.list_relays(cluster).choose(rng).context("there are no relays")?;
        let (fleet, weight) = (&cluster.fleet, WEIGHTS[rng.random_range(0..WEIGHTS.len())].to_string());
        let key_directory = fleet.harness.allocate_path("operator-key");
        self.optional_commands = vec![
            start_network_command(fleet, &["set-weight", &fleet.network.relays[index].address, &weight])?,
            start_network_command(
                fleet,
                &["create-key", "operator", "--output-dir", &key_directory.to_string_lossy()],
            )?,
        ];
        Ok(format!("{description}; give relay {index} the weight {weight}; replace the operator key"))
    }

    fn add_or_remove_relay(&mut self, cluster: &mut Cluster, rng: &mut impl Rng) -> Result<String> {
        self.change_count += 1;
        if self.change_count % 2 == 1 {
            self.is_volunteer = rng.random();
            let result = start_new_relay(cluster, self.is_volunteer);
            self.is_addition_pending = result.is_err();
            return Ok(format!("add a relay: {result:?}"));
        }
        let index = *self.list_relays(cluster).choose(rng).context("there are no relays")?;
        self.removal = Some((index, start_relay_removal(&cluster.fleet, index)?));
        Ok(format!("remove relay {index}"))
    }

    /// Repeats a failed command, now without faults, and destroys a removed relay.
    pub fn finish_change(&mut self, cluster: &mut Cluster) -> Result<()> {
        for mut command in std::mem::take(&mut self.optional_commands) {
            command.wait_for_exit()?;
        }
        if std::mem::take(&mut self.is_addition_pending) {
            start_new_relay(cluster, self.is_volunteer)?;
        }
        let Some((index, mut command)) = self.removal.take() else { return Ok(()) };
        if !command.wait_for_exit()?.status.success() {
            start_relay_removal(&cluster.fleet, index)?.wait_for_exit()?.into_stdout()?;
        }
        self.stopped_relays.insert(index);
        Ok(cluster.fleet.network.relays[index].wipe()?)
    }
}

fn start_new_relay(cluster: &mut Cluster, is_volunteer: bool) -> Result<()> {
    let host = cluster.fleet.network.relays.len();
    let add = if is_volunteer { enrol_relay } else { add_relay };
    add(&mut cluster.fleet, &get_relay_address(host))?;
    let relay = &mut cluster.fleet.network.relays[host];
    relay.process.invocation.prefix = cluster.router.create_prefix(host);
    Ok(relay.start().map(drop)?)
}

/// Adds a relay to the roster and to `fleet`, does not start it, and returns its index.
pub fn add_relay(fleet: &mut Fleet, address: &str) -> Result<usize> {
    let result = fleet.run_network_command(&["add-relay", address])?;
    let config_path = Path::new(result["config"].as_str().context("`network add-relay` printed no config")?);
    fleet.network.relays.push(fleet.harness.create_relay(address, config_path));
    Ok(fleet.network.relays.len() - 1)
}

/// Like [`add_relay`], for a relay that makes its own key. A call after a failure continues with that key.
fn enrol_relay(fleet: &mut Fleet, address: &str) -> Result<usize> {
    let index = fleet.network.relays.len();
    let config_path = fleet.network.directory.join(format!("volunteer-{index}.toml"));
    if !config_path.exists() {
        let invocation = Invocation::new(["relay", "init", address, "--network", &fleet.network.ticket, "--config"]);
        fleet.harness.run_command(invocation.with_arguments([&config_path]))?.into_stdout()?;
    }
    let enrolment = Enrolment::load(&config_path)?.context("the configuration has a roster before its enrolment")?;
    fleet.run_network_command(&["add-relay", address, "--key", &enrolment.get_key().to_string()])?;
    // The relay would wait for this at its start, and no fault ends meanwhile.
    let state = enrolment.fetch_roster()?;
    ensure!(state == EnrolmentState::Complete, "the enrolment is {state:?}");
    fleet.network.relays.push(fleet.harness.create_relay(address, &config_path));
    Ok(index)
}

fn start_network_command(fleet: &Fleet, arguments: &[&str]) -> Result<Process> {
    let invocation = Invocation::new(["network"]).with_arguments(arguments).with_arguments(["--network-dir"]);
    Ok(fleet.harness.spawn_process(arguments[0], invocation.with_arguments([&fleet.network.directory]))?)
}

/// Starts the command that drains relay `index` and then removes it from the roster.
pub fn start_relay_removal(fleet: &Fleet, index: usize) -> Result<Process> {
    start_network_command(fleet, &["remove-relay", &fleet.network.relays[index].address])
}

fn copy_store(harness: &Harness, source: &Path, destination: &Path) -> Result<()> {
    let paths = [Path::new("--data-dir"), source, Path::new("--output-dir"), destination];
    harness.run_command(Invocation::new(["relay", "backup"]).with_arguments(paths))?.into_stdout()?;
    Ok(())
}

pub fn create_backup(harness: &Harness, relay: &Relay) -> Result<PathBuf> {
    let directory = harness.allocate_path("backup");
    copy_store(harness, &relay.data_directory, &directory)?;
    Ok(directory)
}

/// Kills `relay`, and replaces its data with `backup`.
pub fn restore_backup(harness: &Harness, relay: &mut Relay, backup: &Path) -> Result<()> {
    relay.wipe()?;
    copy_store(harness, backup, &relay.data_directory)
}
