//! `tangle cluster` and `tangle demo`.

use std::net::TcpStream;
use std::path::Path;

use serde_json::Value;
use tangle_harness::{Harness, Invocation, Result};

use crate::support::{CONVERGENCE_TIMEOUT, assert_contains, create_harness};

/// Returns an invocation with no data directory, whose temporary files go to `directory`.
fn create_invocation(arguments: &[&str], directory: &Path) -> Result<Invocation> {
    std::fs::create_dir(directory)?;
    Ok(Invocation {
        prefix: ["env", "-u", "TANGLE_DATA_DIR"].map(String::from).into(),
        environment: vec![("TMPDIR".into(), directory.display().to_string())],
        ..Invocation::new(arguments)
    })
}

/// Counts the live processes that inherited `TMPDIR=directory`. Without `/proc` it finds none.
fn count_descendants(directory: &Path) -> usize {
    let variable = format!("TMPDIR={}", directory.display());
    let entries = std::fs::read_dir("/proc").into_iter().flatten().flatten();
    let environments = entries.filter_map(|entry| std::fs::read(entry.path().join("environ")).ok());
    environments
        .filter(|environment| environment.split(|byte| *byte == 0).any(|entry| entry == variable.as_bytes()))
        .count()
}

fn assert_nothing_is_left(directory: &Path) -> Result<()> {
    assert_eq!(count_descendants(directory), 0);
    assert_eq!(std::fs::read_dir(directory)?.count(), 0);
    Ok(())
}

fn count_listening_relays(ready: &Value) -> usize {
    let relays = ready["relays"].as_array().unwrap();
    relays.iter().filter(|relay| TcpStream::connect(relay["address"].as_str().unwrap()).is_ok()).count()
}

fn wait_for_descendants(harness: &Harness, directory: &Path, is_expected: impl Fn(usize) -> bool) -> Result<()> {
    harness.wait_until("the process count is as expected", CONVERGENCE_TIMEOUT, || {
        Ok(is_expected(count_descendants(directory)))
    })
}

#[test]
fn demo_passes_and_leaves_nothing_behind() -> Result<()> {
    let harness = create_harness()?;
    let directory = harness.allocate_path("temporary");
    let report = harness.run_command(create_invocation(&["demo", "--json"], &directory)?)?.into_json()?;
    assert_eq!(report["posts"].as_array().unwrap().len(), 6);
    assert_nothing_is_left(&directory)
}

#[test]
#[cfg(target_os = "linux")]
fn interrupted_demo_leaves_nothing_behind() -> Result<()> {
    let harness = create_harness()?;
    let directory = harness.allocate_path("temporary");
    let mut demo = harness.spawn_process("demo", create_invocation(&["demo"], &directory)?)?;
    wait_for_descendants(&harness, &directory, |count| count >= 5)?;
    demo.interrupt()?;
    demo.wait_for_exit()?;
    assert_nothing_is_left(&directory)
}

#[test]
fn cluster_saves_posts_and_stops_on_sigterm() -> Result<()> {
    let harness = create_harness()?;
    let directory = harness.allocate_path("temporary");
    let mut cluster =
        harness.spawn_process("cluster", create_invocation(&["cluster", "--relays", "4", "--json"], &directory)?)?;
    let ready = cluster.wait_until_ready()?;
    assert_eq!(count_listening_relays(&ready), 4);
    let mut device = harness.create_device("phone");
    device.init(&["--name", "Wu Lin", "--network", ready["network"].as_str().unwrap()], "")?;
    assert_eq!(device.run_json(&["post", "Wu Lin", "Hello", "--wait"])?["is_saved"], true);
    cluster.terminate()?;
    assert_nothing_is_left(&directory)
}

#[test]
#[cfg(target_os = "linux")]
fn relays_do_not_outlive_a_killed_cluster() -> Result<()> {
    let harness = create_harness()?;
    let directory = harness.allocate_path("temporary");
    let mut cluster = harness.spawn_process("cluster", create_invocation(&["cluster", "--json"], &directory)?)?;
    cluster.wait_until_ready()?;
    assert!(count_descendants(&directory) >= 4);
    cluster.kill();
    wait_for_descendants(&harness, &directory, |count| count == 0)
}

#[test]
fn cluster_with_a_data_directory_keeps_its_network_and_posts() -> Result<()> {
    let harness = create_harness()?;
    let invocation =
        Invocation::new(["cluster", "--json", "--data-dir"]).with_arguments([harness.allocate_path("data")]);
    let mut cluster = harness.spawn_process("cluster", invocation.clone())?;
    let ticket = cluster.wait_until_ready()?["network"].as_str().unwrap().to_owned();
    let (mut lost, mut recovered) = (harness.create_device("lost"), harness.create_device("recovered"));
    lost.init(&["--name", "Wu Lin", "--network", &ticket], "")?;
    lost.run_json(&["post", "Wu Lin", "Hello"])?;
    lost.run_json(&["sync"])?;
    cluster.terminate()?;

    assert_contains(&harness.run_command(invocation.with_arguments(["--relays", "4"]))?.stderr, "has 3 relays");
    cluster.spawn()?;
    assert_eq!(cluster.wait_until_ready()?["network"], ticket);
    recovered.init(&["--recover", "--network", &ticket], lost.account.recovery_phrase.as_ref().unwrap())?;
    assert_eq!(recovered.run_json(&["log", "Wu Lin"])?["posts"][0]["text"], "Hello");
    cluster.terminate()
}
