//! Runs the commands of the pages in `docs/operations/`, with their example addresses and paths replaced.

use std::collections::BTreeMap;
use std::path::Path;

use serde_json::Value;
use tangle_harness::{Fleet, Harness, Invocation, Network, Relay, ReservedPort, Result};

use super::Scenario;
use crate::support::create_harness;

const PAGES: [&str; 5] = [
    include_str!("../../../../../docs/operations/setup.md"),
    include_str!("../../../../../docs/operations/maintenance.md"),
    include_str!("../../../../../docs/operations/recovery.md"),
    include_str!("../../../../../docs/operations/keys.md"),
    include_str!("../../../../../docs/operations/admission.md"),
];
const HOSTS: [&str; 5] = ["a", "b", "c", "d", "e"];

struct Guide {
    harness: Harness,
    ports: Vec<ReservedPort>,
    /// The values of words such as `TICKET`.
    placeholders: BTreeMap<&'static str, String>,
}

impl Guide {
    fn create(harness: &Harness) -> Result<Self> {
        let ports = HOSTS.iter().map(|_| ReservedPort::reserve()).collect::<Result<_>>()?;
        Ok(Self { harness: harness.clone(), ports, placeholders: BTreeMap::new() })
    }

    /// Returns the `tangle` commands of a section, as they would run on the machine of relay `index`.
    fn list_commands(&self, heading: &str, index: usize) -> Vec<Invocation> {
        let mut sections = PAGES.iter().flat_map(|page| page.split("\n## "));
        let section =
            sections.find(|section| section.lines().next() == Some(heading)).expect("the guide has the section");
        let root = self.harness.get_directory().display();
        let replace_word = |word: &str| match word {
            _ if let Some(value) = self.placeholders.get(word) => value.clone(),
            directory if directory.starts_with("network") => format!("{root}/{directory}"),
            "/etc/tangle/relay.toml" => format!("{root}/network/relay-{index}.toml"),
            "127.0.0.1:9400" => "127.0.0.1:0".to_owned(),
            "ID" => tangle_core::TangleId::from_bytes([7; 32]).to_string(),
            "10m" => "1m".to_owned(),
            path if path.starts_with('/') => format!("{root}/machine-{index}{path}"),
            _ => HOSTS.iter().zip(&self.ports).fold(word.to_owned(), |word, (host, port)| {
                word.replace(&format!("{host}.example.org:7400"), &port.address.to_string())
            }),
        };
        let create_invocation = |line: &str| {
            let (command, arguments) = line.split_once(' ').unwrap();
            Invocation::new(["--json", command]).with_arguments(arguments.split(' ').map(replace_word))
        };
        let lines = section.lines().map(|line| line.trim_start_matches("ExecStart=/usr/local/bin/"));
        lines.filter_map(|line| line.strip_prefix("tangle ")).map(create_invocation).collect()
    }

    /// Runs the commands of a section, and returns the last one's result.
    fn run_section(&self, heading: &str, index: usize) -> Result<Value> {
        let results = self
            .list_commands(heading, index)
            .into_iter()
            .map(|command| self.harness.run_command(command)?.into_json());
        Ok(results.collect::<Result<Vec<_>>>()?.pop().expect("the section has a command"))
    }

    /// Creates a relay with the command line of the systemd unit.
    fn create_relay(&self, index: usize) -> Relay {
        let root = self.harness.get_directory();
        let config_path = root.join(format!("network/relay-{index}.toml"));
        let mut relay = self.harness.create_relay(&self.ports[index].address.to_string(), &config_path);
        relay.data_directory = root.join(format!("machine-{index}/var/lib/tangle-relay"));
        relay.process.invocation = self.list_commands("Run a relay", index).remove(0);
        relay
    }
}

#[test]
fn the_operators_guide_works_as_written() -> Result<()> {
    let harness = create_harness()?;
    let guide = Guide::create(&harness)?;
    let ticket = guide.run_section("Create a network", 0)?["network"].as_str().unwrap().to_owned();
    let mut fleet = Fleet::new(
        &harness,
        Network { ticket, directory: harness.get_directory().join("network"), relays: Vec::new() },
    );
    fleet.network.relays.extend((0..3).map(|index| guide.create_relay(index)));
    fleet.network.relays[..2].iter_mut().try_for_each(|relay| relay.start().map(drop))?;
    assert_eq!(guide.run_section("Start without all relays", 0)?["reachable_count"], 2);
    fleet.network.relays[..2].iter_mut().try_for_each(|relay| relay.process.terminate().map(drop))?;
    let mut scenario = Scenario::start_on(fleet)?;
    let mut feeds = scenario.create_public_feeds(6, 20)?;
    assert_eq!(guide.run_section("Vouch for people", 0)?["is_vouched"], true);
    assert_eq!(guide.run_section("Block an identity or a feed", 0)?["relay_count"], 3);

    scenario.run_under_load(&mut feeds, |scenario| {
        let added = guide.run_section("Add a relay", 0)?;
        let relays = &mut scenario.fleet.network.relays;
        relays.push(guide.create_relay(3));
        assert_eq!(Path::new(added["config"].as_str().unwrap()), relays[3].config_path);
        relays[3].start()?;
        guide.run_section("Remove a relay", 0)?;
        relays[0].wipe()?;
        // "Replace a relay or its disk" has no command of its own.
        relays[1].wipe()?;
        relays[1].start()?;
        guide.run_section("Check the network", 0).map(drop)
    })?;

    scenario.wait_until("relay 2 has every post", || {
        let relay = &scenario.fleet.network.relays[2];
        let keys = crate::modified_client::copy_credentials(&scenario.owner, &scenario.get_endpoint(2))?;
        let mut connection = crate::modified_client::connection::Connection::open(&scenario.get_endpoint(2), &keys);
        let has_feed = |(feed, ids): &(String, std::collections::BTreeSet<String>)| {
            connection
                .download(feed.parse().unwrap())
                .iter()
                .filter(|post| ids.contains(&post.id().to_string()))
                .count()
                == ids.len()
        };
        Ok(feeds.iter().all(has_feed) && relay.read_metric("ready")? == 1)
    })?;
    let owner = scenario.owner.api.clone();
    let mut busy_feed = [(owner.create_feed("Busy", true)?, Default::default())];
    scenario.run_under_load(&mut busy_feed, |_| guide.run_section("Back up", 2).map(drop))?;

    scenario.stop_devices();
    scenario.fleet.network.relays.iter_mut().try_for_each(|relay| relay.wipe())?;
    guide.run_section("Restore a backup", 2)?;
    scenario.fleet.network.relays[1..].iter_mut().try_for_each(|relay| relay.start().map(drop))?;
    let status = guide.run_section("Check the network", 0)?;
    scenario.fleet.network.ticket = status["network"].as_str().unwrap().to_owned();
    scenario.assert_readable(&feeds)?;

    let log = scenario.fleet.network.relays[2].process.read_log()?;
    let records: Vec<Value> =
        log.lines().map(|line| serde_json::from_str(line).expect("each log line is JSON")).collect();
    assert!(
        records
            .iter()
            .any(|record| record["fields"]["message"] == "adopted a new roster" && record["fields"]["version"] == 4)
    );
    Ok(())
}

#[test]
fn the_sections_on_volunteers_weights_and_keys_work_as_written() -> Result<()> {
    const ENROLMENT: &str = "Enrol a volunteer's relay";
    let harness = create_harness()?;
    let mut guide = Guide::create(&harness)?;
    let ticket = guide.run_section("Create a network", 0)?["network"].as_str().unwrap().to_owned();
    let mut relays = [0, 1, 2, 4].map(|index| guide.create_relay(index));
    relays[..3].iter_mut().try_for_each(|relay| relay.start().map(drop))?;
    guide.placeholders.insert("TICKET", ticket);
    let created = harness.run_command(guide.list_commands(ENROLMENT, 4).remove(0))?.into_json()?;
    guide.placeholders.insert("KEY", created["key"].as_str().unwrap().to_owned());
    harness.run_command(guide.list_commands(ENROLMENT, 4).remove(1))?.into_json()?;
    relays[3].start()?;
    guide.run_section("Give relays different shares", 0)?;
    guide.run_section("Check the network", 0)?;

    let status = guide.run_section("Let others read the status", 0)?;
    let weights = Vec::from_iter(status["relays"].as_array().unwrap().iter().map(|relay| &relay["weight"]));
    assert_eq!(weights, [1000, 200, 1000, 4000]);
    assert_eq!(status["reachable_count"], 4);
    guide.run_section("Name a backup key", 0)?;
    std::fs::remove_file(harness.get_directory().join("network/operator.key"))?;
    let keys = guide.run_section("Replace the operator key", 0)?;
    assert_eq!((&keys["keys"][0]["role"], &keys["keys"][0]["is_own"]), (&"operator".into(), &true.into()));
    Ok(())
}
