//! A network of relay processes.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde_json::Value;

use crate::error::get_string;
use crate::{Error, Harness, Invocation, Process, Proxy, ReservedPort, Result};

pub struct Network {
    pub ticket: String,
    /// The output directory of `network init`, with the operator key.
    pub directory: PathBuf,
    pub relays: Vec<Relay>,
}

pub struct Relay {
    /// The address in the roster.
    pub address: String,
    pub config_path: PathBuf,
    pub data_directory: PathBuf,
    pub process: Process,
    /// In a proxied network, carries every connection that others open to this relay.
    pub proxy: Option<Proxy>,
    reserved_port: Option<ReservedPort>,
}

impl Harness {
    /// Starts `relay_count` relays on free loopback ports, and waits until all listen.
    pub fn start_network(&self, relay_count: usize) -> Result<Network> {
        let mut network = self.create_network(relay_count)?;
        network.start_relays()?;
        Ok(network)
    }

    /// Like [`Self::start_network`], with `round_trip` between devices and relays. Relays reach each other directly.
    pub fn start_delayed_network(&self, relay_count: usize, round_trip: Duration) -> Result<Network> {
        let mut network = self.create_delayed_network(relay_count, round_trip)?;
        network.start_relays()?;
        Ok(network)
    }

    /// Like [`Self::start_delayed_network`], and starts no relay.
    pub fn create_delayed_network(&self, relay_count: usize, round_trip: Duration) -> Result<Network> {
        let network = self.create_proxied_network(relay_count)?;
        let proxies = network.relays.iter().filter_map(|relay| relay.proxy.as_ref());
        proxies.clone().for_each(|proxy| proxy.set_round_trip(round_trip));
        let addresses: Vec<_> = proxies.map(|proxy| proxy.target).collect();
        (0..relay_count).try_for_each(|index| network.set_peer_addresses(index, &addresses))?;
        Ok(network)
    }

    pub(crate) fn create_proxied_network(&self, relay_count: usize) -> Result<Network> {
        let ports = reserve_ports(relay_count)?;
        let proxies = ports.iter().map(|port| Proxy::start(port.address)).collect::<Result<Vec<_>>>()?;
        let addresses: Vec<_> = proxies.iter().map(|proxy| proxy.address.to_string()).collect();
        let mut network = self.create_network_at(&addresses)?;
        for ((relay, port), proxy) in network.relays.iter_mut().zip(ports).zip(proxies) {
            relay.process.invocation.arguments.extend(["--listen".into(), port.address.to_string().into()]);
            (relay.reserved_port, relay.proxy) = (Some(port), Some(proxy));
        }
        Ok(network)
    }

    /// Runs `network init` for free loopback ports, and starts no relay.
    pub fn create_network(&self, relay_count: usize) -> Result<Network> {
        self.create_zoned_network(relay_count, 0)
    }

    /// Like [`Self::create_network`], with each relay in the zone of its index modulo `zone_count`, unless that is 0.
    pub fn create_zoned_network(&self, relay_count: usize, zone_count: usize) -> Result<Network> {
        let ports = reserve_ports(relay_count)?;
        let get_suffix =
            |index: usize| index.checked_rem(zone_count).map_or(String::new(), |zone| format!("=zone{zone}"));
        let addresses: Vec<_> =
            ports.iter().zip(0..).map(|(port, index)| port.address.to_string() + &get_suffix(index)).collect();
        let mut network = self.create_network_at(&addresses)?;
        for (relay, port) in network.relays.iter_mut().zip(ports) {
            relay.reserved_port = Some(port);
        }
        Ok(network)
    }

    /// Runs `network init` for `addresses`, and starts no relay. Set `process.invocation.prefix` before starting one
    /// in a network namespace.
    pub fn create_network_at(&self, addresses: &[String]) -> Result<Network> {
        let directory = self.allocate_path("network");
        let invocation = Invocation::new(["network", "init", "--json", "--output-dir"]).with_arguments([&directory]);
        let ticket = get_string(&self.run_command(invocation.with_arguments(addresses))?.into_json()?, "network")?;
        let create_relay = |(index, address): (usize, &String)| {
            let address = address.split_once('=').map_or(&address[..], |(address, _)| address);
            self.create_relay(address, &directory.join(format!("relay-{index}.toml")))
        };
        let relays = addresses.iter().enumerate().map(create_relay).collect();
        Ok(Network { ticket, directory, relays })
    }

    /// Creates a relay for an existing configuration file, and does not start it.
    pub fn create_relay(&self, address: &str, config_path: &Path) -> Relay {
        let name = config_path.file_stem().unwrap_or_default().to_string_lossy();
        self.create_relay_in(address, config_path, self.allocate_path(&name))
    }

    /// Like [`Self::create_relay`], with a `data_directory` that may outlive the harness.
    pub fn create_relay_in(&self, address: &str, config_path: &Path, data_directory: PathBuf) -> Relay {
        let name = config_path.file_stem().unwrap_or_default().to_string_lossy();
        let invocation = Invocation::new(["relay", "--json"]).with_arguments([
            Path::new("--config"),
            config_path,
            Path::new("--data-dir"),
            &data_directory,
        ]);
        let (address, config_path) = (address.to_owned(), config_path.to_owned());
        let process = self.create_process(&name, invocation);
        Relay { address, config_path, data_directory, process, proxy: None, reserved_port: None }
    }
}

fn reserve_ports(count: usize) -> Result<Vec<ReservedPort>> {
    (0..count).map(|_| ReservedPort::reserve()).collect()
}

impl Network {
    /// Makes relay `index` dial the relays of the roster at `addresses`.
    pub fn set_peer_addresses(&self, index: usize, addresses: &[SocketAddr]) -> Result<()> {
        self.relays[index].edit_config(|config| {
            let relays = config["signed_roster"]["roster"]["relays"].as_array().into_iter().flatten();
            let keys = relays.filter_map(|relay| relay["key"].as_str().map(str::to_owned));
            let table: toml::Table = keys.zip(addresses.iter().map(|address| address.to_string().into())).collect();
            config.insert("peer_addresses".to_owned(), table.into());
        })
    }

    /// Starts every relay that is not running, all at once, and waits until they listen.
    pub fn start_relays(&mut self) -> Result<()> {
        for relay in &mut self.relays {
            if !relay.process.is_running() {
                relay.process.spawn()?;
            }
        }
        self.relays.iter_mut().try_for_each(|relay| relay.process.wait_until_ready().map(drop))
    }
}

impl Relay {
    /// Starts the relay, after killing it if it runs, and returns its ready line.
    pub fn start(&mut self) -> Result<Value> {
        self.process.spawn()?;
        self.process.wait_until_ready()
    }

    /// Sets the top-level keys and tables of `settings`, a TOML text, in the relay's configuration file.
    pub fn configure(&self, settings: &str) -> Result<()> {
        let settings = parse_toml(settings)?;
        self.edit_config(|config| config.extend(settings))
    }

    fn edit_config(&self, edit: impl FnOnce(&mut toml::Table)) -> Result<()> {
        let text = std::fs::read_to_string(&self.config_path)?;
        let mut config = parse_toml(&text)?;
        edit(&mut config);
        // One of the comments is the first-start token.
        let comments = Vec::from_iter(text.lines().filter(|line| line.starts_with('#'))).join("\n");
        Ok(std::fs::write(&self.config_path, format!("{comments}\n{config}"))?)
    }

    /// Kills the relay and deletes its data.
    pub fn wipe(&mut self) -> Result<()> {
        self.process.kill();
        remove_directory(&self.data_directory)
    }
}

pub(crate) fn remove_directory(directory: &Path) -> Result<()> {
    match std::fs::remove_dir_all(directory) {
        Err(error) if error.kind() != std::io::ErrorKind::NotFound => Err(error.into()),
        _ => Ok(()),
    }
}

fn parse_toml(text: &str) -> Result<toml::Table> {
    text.parse().map_err(|error| Error::UnexpectedState(format!("invalid TOML: {error}")))
}
