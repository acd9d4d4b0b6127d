//! Monitoring and rolling restarts.

use tangle_harness::{Invocation, Result};

use super::{REPAIR_TIMEOUT, Scenario};
use crate::support::{assert_contains, create_harness};

#[test]
fn a_rolling_restart_fails_no_publish() -> Result<()> {
    let mut scenario = Scenario::start(4)?;
    let mut feeds = scenario.create_public_feeds(8, 5)?;
    scenario.run_under_load(&mut feeds, |scenario| {
        (0..4).try_for_each(|index| {
            scenario.fleet.network.relays[index].process.terminate()?;
            scenario.fleet.network.relays[index].start()?;
            scenario.fleet.wait_until_replicated(REPAIR_TIMEOUT).map(drop)
        })
    })?;
    scenario.stop_devices();
    scenario.assert_readable(&feeds).map(drop)
}

#[test]
fn metrics_are_well_formed_and_readiness_names_the_problem() -> Result<()> {
    let mut scenario = Scenario::start(3)?;
    scenario.exchange_posts()?;
    assert_eq!(scenario.sum_metric("connections")?, 2);
    assert!(scenario.sum_metric("deliveries_total")? >= 2 && scenario.sum_metric("receipts_total")? >= 4);
    let text = scenario.fleet.network.relays[0].get_endpoint("/metrics")?.body;
    let family = r"# HELP tangle_relay_[a-z_]+ [^\n\\]+\n# TYPE tangle_relay_[a-z_]+ (gauge|counter)\ntangle_relay_[a-z_]+ [0-9]+\n";
    assert!(regex::Regex::new(&format!("^({family})+$")).unwrap().is_match(&text), "{text}");
    assert_eq!(scenario.fleet.network.relays[0].get_endpoint("/readyz")?.status, 200);

    scenario.fleet.network.relays[1..].iter_mut().try_for_each(|relay| relay.process.pause())?;
    let relay = &scenario.fleet.network.relays[0];
    scenario.wait_until("the relay is not ready", || Ok(relay.get_endpoint("/readyz")?.status == 503))?;
    assert_contains(&relay.get_endpoint("/readyz")?.body, "silent");
    assert_eq!(relay.get_endpoint("/healthz")?.status, 200);
    scenario.fleet.network.relays[1..].iter_mut().try_for_each(|relay| relay.process.resume())?;
    scenario.fleet.wait_until_replicated(REPAIR_TIMEOUT)?;
    scenario.exchange_posts()
}

#[test]
fn a_data_directory_that_is_in_use_or_of_another_network_is_refused() -> Result<()> {
    let harness = create_harness()?;
    let (mut network, other_network) = (harness.start_network(1)?, harness.create_network(1)?);
    let invocation = Invocation::new(["relay", "--config"]).with_arguments([&other_network.relays[0].config_path]);
    let invocation = invocation.with_arguments(["--data-dir"]).with_arguments([&network.relays[0].data_directory]);
    assert_contains(&harness.run_command(invocation.clone())?.stderr, "in use by another process");
    network.relays[0].process.terminate()?;
    assert_contains(&harness.run_command(invocation)?.stderr, "belongs to another network");
    Ok(())
}
