//! A device: a data directory, its commands and its daemon.

use std::path::PathBuf;
use std::time::Duration;

use serde::Deserialize;
use serde_json::Value;

use crate::error::parse_json;
use crate::network::remove_directory;
use crate::{ApiClient, CommandOutput, Error, Harness, Invocation, Network, Post, Process, Result};

/// What `tangle init` printed. A paired or recovered device has only `identity` and `key`.
#[derive(Clone, Debug, Default, Deserialize)]
pub struct Account {
    pub identity: String,
    pub key: String,
    #[serde(default)]
    pub personal_feed: Option<String>,
    #[serde(default)]
    pub recovery_phrase: Option<String>,
}

pub struct Device {
    pub name: String,
    pub data_directory: PathBuf,
    pub account: Account,
    /// The client of the running daemon. Each start replaces it.
    pub api: ApiClient,
    /// The daemon. Its `invocation.prefix` and `invocation.environment` apply to the device's commands too.
    pub process: Process,
    /// The daemon's `--api`.
    pub api_address: String,
    /// The daemon's `--listen`.
    pub listen_address: String,
    harness: Harness,
}

impl Harness {
    /// Creates a device with an empty data directory, and runs nothing.
    pub fn create_device(&self, name: &str) -> Device {
        Device {
            name: name.to_owned(),
            data_directory: self.allocate_path(name),
            account: Account::default(),
            api: ApiClient::new("http://127.0.0.1:0", ""),
            process: self.create_process(name, Invocation::default()),
            api_address: "127.0.0.1:0".to_owned(),
            listen_address: "127.0.0.1:0".to_owned(),
            harness: self.clone(),
        }
    }

    /// Creates an identity called `name`, and starts the daemon of its first device.
    pub fn start_person(&self, name: &str, network: Option<&Network>) -> Result<Device> {
        let mut device = self.create_device(name);
        device.init_identity(name, network)?;
        device.start()?;
        Ok(device)
    }

    /// Pairs a new device at `level` (`standard` or `manage`) to the identity of `inviter`, and starts its daemon.
    pub fn link_device(&self, name: &str, inviter: &Device, level: &str) -> Result<Device> {
        let mut device = self.create_device(name);
        device.init(&["--link", &inviter.api.invite_device(level)?], "")?;
        device.start()?;
        Ok(device)
    }

    /// Waits until every post that `device` has signed has two receipts.
    pub fn wait_until_saved(&self, device: &Device, timeout: Duration) -> Result<()> {
        self.wait_until(&format!("the posts of {} are saved", device.name), timeout, || {
            match device.api.get_status()? {
                status if status.unsaved_count == 0 => Ok(true),
                status => Err(Error::UnexpectedState(format!("{} unsaved; {:?}", status.unsaved_count, status.extra))),
            }
        })
    }

    /// Waits until `devices` have the same digest and the same timeline of `feed`, and returns that timeline.
    pub fn wait_until_converged(&self, feed: &str, devices: &[&Device], timeout: Duration) -> Result<Vec<Post>> {
        self.wait_for_value(&format!("all devices agree on feed {feed}"), timeout, || {
            let feeds = devices.iter().map(|device| device.api.get_feed(feed)).collect::<Result<Vec<_>>>()?;
            if feeds.iter().any(|other| other.digest != feeds[0].digest) {
                let states = devices.iter().zip(&feeds).map(|(device, feed)| format!("\n{}: {feed:?}", device.name));
                return Err(Error::UnexpectedState(format!("digests differ:{}", states.collect::<String>())));
            }
            let mut timelines = devices.iter().map(|device| device.api.list_posts(feed)).collect::<Result<Vec<_>>>()?;
            match timelines.iter().position(|other| !is_same_timeline(other, &timelines[0])) {
                Some(index) => Err(Error::UnexpectedState(format!("the timeline of {} differs", devices[index].name))),
                None => Ok(timelines.pop()),
            }
        })
    }
}

fn is_same_timeline(left: &[Post], right: &[Post]) -> bool {
    left.len() == right.len() && left.iter().zip(right).all(|(left, right)| left.is_shown_like(right))
}

impl Device {
    /// Runs `tangle init --name`. The operator of `network` then vouches for the identity, if a relay answers.
    pub fn init_identity(&mut self, name: &str, network: Option<&Network>) -> Result<()> {
        let Some(network) = network else { return self.init(&["--name", name], "") };
        self.init(&["--name", name, "--network", &network.ticket], "")?;
        // Only the device's network namespace may reach the relays.
        let invocation = self.create_invocation(&["network", "vouch", &self.account.identity, "--network-dir"]);
        self.harness.run_command(invocation.with_arguments([&network.directory])).map(drop)
    }

    /// Runs `tangle init` with `arguments`, and fills `account`.
    pub fn init(&mut self, arguments: &[&str], stdin: &str) -> Result<()> {
        let invocation = self.create_invocation(&["init", "--json"]).with_arguments(arguments).with_stdin(stdin);
        self.account = parse_json("tangle init", &self.harness.run_command(invocation)?.into_stdout()?)?;
        Ok(())
    }

    /// Starts the daemon, after killing it if it runs, and returns its ready line.
    pub fn start(&mut self) -> Result<Value> {
        self.start_with(&[])
    }

    /// Like [`Self::start`], with more `arguments`, such as `--offline`.
    pub fn start_with(&mut self, arguments: &[&str]) -> Result<Value> {
        self.start_daemon(&[&["--no-discovery"], arguments].concat())
    }

    /// Like [`Self::start`], with discovery by mDNS. `process.invocation.prefix` must enter a private network namespace.
    pub fn start_discovering(&mut self) -> Result<Value> {
        self.process.invocation.environment.push(("TANGLE_NO_DISCOVERY".into(), "false".into()));
        self.start_daemon(&[])
    }

    fn start_daemon(&mut self, arguments: &[&str]) -> Result<Value> {
        let (api, listen) = (self.api_address.as_str(), self.listen_address.as_str());
        let invocation = self.create_invocation(&["daemon", "--json", "--api", api, "--listen", listen]);
        self.process.invocation = invocation.with_arguments(arguments);
        self.process.spawn()?;
        let ready = self.process.wait_until_ready()?;
        self.api = self.read_api_file()?;
        Ok(ready)
    }

    /// Returns a client for the daemon that wrote `api.json`.
    pub fn read_api_file(&self) -> Result<ApiClient> {
        ApiClient::read_api_file(&self.data_directory)
    }

    /// Kills the daemon and deletes the data directory, keys included.
    pub fn wipe(&mut self) -> Result<()> {
        self.process.kill();
        remove_directory(&self.data_directory)
    }

    /// Creates the invocation of a command on this device's data directory.
    pub fn create_invocation(&self, arguments: &[&str]) -> Invocation {
        let invocation = Invocation { arguments: Vec::new(), stdin: Vec::new(), ..self.process.invocation.clone() };
        invocation.with_arguments(["--data-dir"]).with_arguments([&self.data_directory]).with_arguments(arguments)
    }

    /// Runs a command to its end. A non-zero exit code is not an error here.
    pub fn run_command(&self, arguments: &[&str]) -> Result<CommandOutput> {
        self.harness.run_command(self.create_invocation(arguments))
    }

    /// Runs a command with `--json`, and returns its result.
    pub fn run_json(&self, arguments: &[&str]) -> Result<Value> {
        self.harness.run_command(self.create_invocation(&["--json"]).with_arguments(arguments))?.into_json()
    }
}
