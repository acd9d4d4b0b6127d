//! A network as its operator sees it, with a proxy on each path so that any of them can be cut.

use std::collections::BTreeMap;
use std::time::Duration;

use serde_json::Value;

use crate::error::{get_string, parse_json};
use crate::{ApiClient, Device, Direction, Error, Harness, Invocation, Network, Proxy, Relay, Response, Result};

pub struct Fleet {
    pub harness: Harness,
    pub network: Network,
    /// The proxy by which the first relay of each pair dials the second.
    links: BTreeMap<(usize, usize), Proxy>,
}

impl Harness {
    /// Creates a fleet whose relays serve metrics, and starts none.
    pub fn create_fleet(&self, relay_count: usize) -> Result<Fleet> {
        Ok(Fleet::new(self, self.create_network(relay_count)?))
    }

    /// Like [`Self::create_fleet`], with proxies between all relays and in front of each for the devices.
    pub fn create_proxied_fleet(&self, relay_count: usize) -> Result<Fleet> {
        let mut fleet = Fleet::new(self, self.create_proxied_network(relay_count)?);
        for source in 0..relay_count {
            let targets = fleet.network.relays.iter().filter_map(|relay| relay.proxy.as_ref());
            let proxies = targets.map(|proxy| Proxy::start(proxy.target)).collect::<Result<Vec<_>>>()?;
            let addresses: Vec<_> = proxies.iter().map(|proxy| proxy.address).collect();
            fleet.network.set_peer_addresses(source, &addresses)?;
            fleet.links.extend(proxies.into_iter().enumerate().map(|(target, proxy)| ((source, target), proxy)));
        }
        Ok(fleet)
    }
}

impl Fleet {
    pub fn new(harness: &Harness, mut network: Network) -> Self {
        network.relays.iter_mut().for_each(Relay::enable_metrics);
        Self { harness: harness.clone(), network, links: BTreeMap::new() }
    }

    /// Silently drops everything that relay `source` sends to relay `target`.
    pub fn cut_direction(&self, source: usize, target: usize) {
        self.links[&(source, target)].cut_direction(Direction::ToTarget);
        self.links[&(target, source)].cut_direction(Direction::FromTarget);
    }

    /// Cuts all connections between the relays in `side` and the others. Devices still reach every relay.
    pub fn partition_relays(&self, side: &[usize]) {
        let is_crossing = |(source, target): &(usize, usize)| side.contains(source) != side.contains(target);
        self.links.iter().filter(|(pair, _)| is_crossing(pair)).for_each(|(_, proxy)| proxy.cut());
    }

    /// Cuts a relay off from all relays and devices.
    pub fn isolate_relay(&self, index: usize) {
        self.partition_relays(&[index]);
        self.network.relays[index].proxy.iter().for_each(Proxy::cut);
    }

    pub fn set_link_round_trip(&self, round_trip: Duration) {
        self.links.values().for_each(|proxy| proxy.set_round_trip(round_trip));
    }

    pub fn heal_links(&self) {
        let device_proxies = self.network.relays.iter().filter_map(|relay| relay.proxy.as_ref());
        self.links.values().chain(device_proxies).for_each(Proxy::heal);
    }

    /// Runs `tangle network` with `arguments` on the fleet's directory, and returns its result.
    pub fn run_network_command(&self, arguments: &[&str]) -> Result<Value> {
        let invocation = Invocation::new(["--json", "network"]).with_arguments(arguments);
        let invocation = invocation.with_arguments(["--network-dir"]).with_arguments([&self.network.directory]);
        self.harness.run_command(invocation)?.into_json()
    }

    /// Waits until every tangle has three copies on ready relays, and returns the result of `network status`.
    pub fn wait_until_replicated(&self, timeout: Duration) -> Result<Value> {
        self.harness.wait_for_value("the network is fully replicated", timeout, || {
            match self.run_network_command(&["status"])? {
                status if has_all_copies(&status) => Ok(Some(status)),
                status => Err(Error::UnexpectedState(status.to_string())),
            }
        })
    }

    /// Returns the indexes of the homes of `tangle`, in rank order.
    pub fn list_homes(&self, tangle: &str) -> Result<Vec<usize>> {
        let result = self.run_network_command(&["homes", "--offline", tangle])?;
        result["homes"].as_array().into_iter().flatten().map(|home| self.find_relay(&home["address"])).collect()
    }

    /// Returns the indexes of the relays that are not homes of `tangle`.
    pub fn list_other_relays(&self, tangle: &str) -> Result<Vec<usize>> {
        let homes = self.list_homes(tangle)?;
        Ok((0..self.network.relays.len()).filter(|index| !homes.contains(index)).collect())
    }

    /// Returns the index of the relay that `device` is connected to.
    pub fn find_gateway(&self, device: &Device) -> Result<usize> {
        self.find_relay(&device.api.get::<Value>("/v1/status")?["relay_address"])
    }

    /// Closes each relay to all but the identities that are paired with it, which decides each device's gateway.
    pub fn assign_gateways(&mut self, assignments: &[(&Device, &[usize])]) -> Result<()> {
        for (index, relay) in self.network.relays.iter_mut().enumerate() {
            let devices = assignments.iter().filter(|(_, relays)| relays.contains(&index));
            let identities: Vec<_> = devices.map(|(device, _)| &device.account.identity).collect();
            relay.configure(&format!("allowed_identities = {identities:?}"))?;
            if relay.process.is_running() {
                relay.process.hang_up()?;
            }
        }
        for (device, relays) in assignments {
            self.harness.wait_until("the device uses its assigned gateway", Duration::from_secs(30), || {
                Ok(relays.contains(&self.find_gateway(device)?) && device.api.get_status()?.is_current)
            })?;
        }
        Ok(())
    }

    fn find_relay(&self, address: &Value) -> Result<usize> {
        let index = self.network.relays.iter().position(|relay| *address == *relay.address);
        index.ok_or_else(|| Error::UnexpectedState(format!("no relay has the address {address}")))
    }
}

impl Relay {
    /// Makes the relay serve metrics on a free port from its next start on.
    pub fn enable_metrics(&mut self) {
        self.process.invocation.arguments.extend(["--metrics".into(), "127.0.0.1:0".into()]);
    }

    /// Returns a client for the metrics address.
    pub fn create_metrics_client(&self) -> Result<ApiClient> {
        let ready = parse_json("the relay's ready line", &self.process.read_stdout()?)?;
        Ok(ApiClient::new(&format!("http://{}", get_string(&ready, "metrics_address")?), ""))
    }

    /// Requests `path` from the metrics address.
    pub fn get_endpoint(&self, path: &str) -> Result<Response> {
        self.create_metrics_client()?.send_request("GET", path, &[], b"")
    }

    /// Returns the metric `tangle_relay_{name}`.
    pub fn read_metric(&self, name: &str) -> Result<u64> {
        let (text, prefix) = (self.get_endpoint("/metrics")?.body, format!("tangle_relay_{name} "));
        let value = text.lines().find_map(|line| line.strip_prefix(&prefix)?.parse().ok());
        value.ok_or_else(|| Error::UnexpectedState(format!("no metric {name} in:\n{text}")))
    }
}

/// Tells whether the result `status` of `network status` has no copy in progress. Copying cannot end a relay's damping, or
/// tell what a relay saved that stays absent.
pub fn has_all_copies(status: &Value) -> bool {
    let is_unrelated = |blocker: &Value| blocker == "unreachable_copies" || blocker == "damped_relay";
    status["is_fully_replicated"] == true
        || status["stop_blockers"].as_array().is_some_and(|blockers| blockers.iter().all(is_unrelated))
}
