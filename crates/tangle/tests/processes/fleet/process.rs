//! The relay as a process: its log, its signals, its limits, and a second copy of it.

use std::io::Write;
use std::time::{Duration, Instant};

use tangle_harness::Result;

use super::Scenario;
use super::operator::{run_command, start_fleet};
use crate::modified_client::connection::Connection;
use crate::modified_client::copy_credentials;
use crate::support::{assert_contains, create_harness};

fn create_fifo(path: &std::path::Path) {
    assert!(std::process::Command::new("mkfifo").arg(path).status().unwrap().success());
}

#[test]
fn a_relay_serves_and_terminates_while_nothing_reads_its_stderr() -> Result<()> {
    let mut fleet = create_harness()?.create_fleet(2)?;
    let path = fleet.harness.allocate_path("stderr");
    create_fifo(&path);
    let mut pipe = std::fs::File::options().read(true).write(true).open(&path)?;
    rustix::io::ioctl_fionbio(&pipe, true).unwrap();
    while pipe.write(&[0]).is_ok() {}
    let prefix = ["sh", "-c", "exec \"$@\" 2>\"$0\"", path.to_str().unwrap()];
    fleet.network.relays[0].process.invocation.prefix = prefix.map(String::from).into();
    let mut scenario = Scenario::start_on(fleet)?;
    scenario.exchange_posts()?;
    scenario.fleet.network.relays[0].process.terminate()
}

#[test]
fn a_sighup_during_the_start_is_a_reload() -> Result<()> {
    let harness = create_harness()?;
    let relay = &mut harness.create_network(1)?.relays[0];
    let saved_path = harness.allocate_path("saved-config");
    std::fs::rename(&relay.config_path, &saved_path)?;
    create_fifo(&relay.config_path);
    relay.process.spawn()?;
    // This returns once the relay has begun to read its configuration.
    let mut pipe = std::fs::File::create(&relay.config_path)?;
    relay.process.hang_up()?;
    std::fs::rename(&saved_path, &relay.config_path)?;
    pipe.write_all(&std::fs::read(&relay.config_path)?)?;
    drop(pipe);
    relay.process.wait_until_ready()?;
    harness
        .wait_until("the relay reloads", super::REPAIR_TIMEOUT, || Ok(relay.process.read_log()?.contains("reloaded")))
}

#[test]
fn a_reload_names_the_settings_that_need_a_restart_and_the_status_names_a_reached_limit() -> Result<()> {
    let mut fleet = start_fleet(1)?;
    let relay = &mut fleet.network.relays[0];
    relay.configure("listen_address = \"127.0.0.1:0\"\n[limits]\nmax_connections = 0")?;
    relay.process.hang_up()?;
    fleet.harness.wait_until("the relay reloads", super::REPAIR_TIMEOUT, || {
        Ok(relay.process.read_log()?.contains("need a restart settings=\"listen_address\""))
    })?;
    assert_contains(&run_command(&fleet, &["status"])?.into_stdout()?, "at its limit max_connections");
    Ok(())
}

#[test]
fn devices_cannot_use_up_the_file_descriptors_that_the_operator_needs() -> Result<()> {
    let mut fleet = create_harness()?.create_fleet(2)?;
    let prefix = ["sh", "-c", "ulimit -n 96; exec \"$@\"", "sh"];
    fleet.network.relays[0].process.invocation.prefix = prefix.map(String::from).into();
    let scenario = Scenario::start_on(fleet)?;
    let credentials = copy_credentials(&scenario.owner, &scenario.get_endpoint(0))?;
    let mut connections = Vec::new();
    while !run_command(&scenario.fleet, &["status"])?.stdout.contains("at its limit max_connections") {
        assert!(connections.len() < 48, "the transport takes no further connection");
        connections.push(Connection::open(&scenario.get_endpoint(0), &credentials));
    }
    let relay = &scenario.fleet.network.relays[0];
    assert_contains(&relay.process.read_log()?, "the open-file limit lowers max_connections");
    Ok(())
}

#[test]
fn a_copy_of_a_relay_disturbs_no_connection_and_fails_the_status() -> Result<()> {
    let mut scenario = Scenario::start(3)?;
    let original = &scenario.fleet.network.relays[0];
    let mut copy = scenario.fleet.harness.create_relay(&original.address, &original.config_path);
    copy.process.invocation.arguments.extend(["--listen".into(), "127.0.0.1:0".into()]);
    let expected = format!("a duplicate of the relay {}", original.address);
    let (lost_count, start_time) = (scenario.sum_metric("lost_links_total")?, Instant::now());
    copy.start()?;
    scenario.wait_until("the status names the duplicate", || {
        let output = run_command(&scenario.fleet, &["status"])?;
        Ok(!output.status.success()
            && output.stderr.contains(&expected)
            && start_time.elapsed() > Duration::from_secs(3))
    })?;
    assert_eq!(scenario.sum_metric("lost_links_total")?, lost_count);

    // If the copy has connected first, the relay at the roster's address still takes over.
    scenario.fleet.network.relays.iter_mut().for_each(|relay| relay.process.kill());
    scenario.fleet.network.relays[1..].iter_mut().try_for_each(|relay| relay.start().map(drop))?;
    scenario.wait_until("the copy is connected", || Ok(scenario.sum_metric("linked_relays")? == 6))?;
    scenario.fleet.network.relays[0].start()?;
    scenario.wait_until("the original is connected", || Ok(scenario.sum_metric("linked_relays")? == 9))?;
    scenario.exchange_posts()
}
