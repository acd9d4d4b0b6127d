//! Commands with a daemon, without one, and beside each other.

use std::io::{BufRead, BufReader};
use std::os::unix::fs::PermissionsExt;
use std::process::Stdio;

use serde_json::Value;
use tangle_harness::Result;

use crate::support::{CONVERGENCE_TIMEOUT, FeedFixture, assert_contains, create_harness, run_failing_command};

#[test]
fn concurrent_commands_take_turns_despite_a_stale_api_file() -> Result<()> {
    let harness = create_harness()?;
    let mut device = harness.start_person("Wu Lin", None)?;
    device.process.kill();
    assert!(device.data_directory.join("api.json").exists());
    let spawn_post =
        |index: usize| harness.spawn_process("post", device.create_invocation(&["post", "Wu Lin", &index.to_string()]));
    for mut process in (0..12).map(spawn_post).collect::<Result<Vec<_>>>()? {
        process.wait_for_exit()?.into_stdout()?;
    }
    assert_eq!(device.run_json(&["log", "Wu Lin"])?["posts"].as_array().unwrap().len(), 12);
    Ok(())
}

#[test]
fn daemon_keeps_its_files_private_and_its_directory_to_itself() -> Result<()> {
    let harness = create_harness()?;
    let mut device = harness.start_person("Wu Lin", None)?;
    let api_path = device.data_directory.join("api.json");
    assert_eq!(api_path.metadata()?.permissions().mode() & 0o777, 0o600);
    assert_eq!(device.data_directory.metadata()?.permissions().mode() & 0o077, 0);

    assert_contains(&run_failing_command(&device, &["daemon", "--no-discovery"]), "another process");
    assert_eq!(device.run_json(&["status"])?["is_daemon_running"], true);

    let _open_stream = device.api.open_events(None)?;
    device.process.terminate()?;
    assert_eq!(device.process.read_stdout()?.lines().count(), 1);
    assert!(!api_path.exists());
    assert_eq!(device.run_json(&["status"])?["is_daemon_running"], false);
    Ok(())
}

#[test]
fn following_without_a_daemon_serves_other_commands() -> Result<()> {
    let harness = create_harness()?;
    let mut device = harness.create_device("phone");
    device.init_identity("Wu Lin", None)?;
    device.run_json(&["post", "Wu Lin", "before"])?;
    let invocation = device.create_invocation(&["log", "Wu Lin", "--follow", "--json", "--no-discovery"]);
    let mut follower = harness.spawn_process("log", invocation)?;
    follower.wait_until_ready()?;
    device.run_json(&["post", "Wu Lin", "after"])?;
    harness.wait_until("the post is printed", CONVERGENCE_TIMEOUT, || Ok(follower.read_stdout()?.contains("after")))?;
    follower.terminate()?;
    let stdout = follower.read_stdout()?;
    let texts: Vec<_> =
        stdout.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()["text"].clone()).collect();
    assert_eq!(texts, ["before", "after"]);
    Ok(())
}

#[test]
fn following_all_prints_each_post_once_while_posts_arrive() -> Result<()> {
    let harness = create_harness()?;
    let device = harness.start_person("Wu Lin", None)?;
    let feed = device.api.create_feed("Garden", false)?;
    let mut ids = device.api.publish_batch(&feed, &["history"; 4500])?;
    let invocation = device.create_invocation(&["log", "Garden", "--all", "--follow", "--json"]);
    let mut follower = harness.spawn_process("log", invocation)?;
    // Posts arrive between the pages of the history, and after it.
    harness.wait_until("the history is printed", CONVERGENCE_TIMEOUT, || {
        let has_printed_history = follower.read_stdout()?.contains(&ids[4499]);
        ids.extend(device.api.publish_batch(&feed, &["live"; 5])?);
        Ok(has_printed_history)
    })?;
    harness.wait_until("the last post is printed", CONVERGENCE_TIMEOUT, || {
        Ok(follower.read_stdout()?.contains(ids.last().unwrap()))
    })?;
    follower.terminate()?;
    let stdout = follower.read_stdout()?;
    let printed_ids = stdout.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()["id"].clone());
    assert_eq!(printed_ids.collect::<Vec<_>>(), ids);
    Ok(())
}

#[test]
fn stopping_daemon_lets_a_running_command_finish() -> Result<()> {
    let harness = create_harness()?;
    let mut network = harness.create_network(2)?;
    // With one relay, the command waits until the second relay starts.
    network.relays[0].start()?;
    let mut device = harness.start_person("Wu Lin", Some(&network))?;
    let mut command =
        harness.spawn_process("post", device.create_invocation(&["post", "Wu Lin", "Hello", "--wait"]))?;
    let feed = device.account.personal_feed.clone().unwrap();
    harness.wait_until(
        "the post is stored",
        CONVERGENCE_TIMEOUT,
        || Ok(device.api.get_feed(&feed)?.post_count == 1),
    )?;
    device.process.interrupt()?;
    network.start_relays()?;
    assert_contains(&command.wait_for_exit()?.into_stdout()?, ": saved");
    device.process.wait_for_exit()?.into_stdout().map(drop)
}

#[test]
fn long_log_is_paged_and_ends_quietly_on_a_closed_pipe() -> Result<()> {
    let harness = create_harness()?;
    let device = harness.start_person("Wu Lin", None)?;
    let feed = device.api.create_feed("Garden", false)?;
    let ids = device.api.publish_batch(&feed, &vec!["x".repeat(200); 2500])?;
    for (option, expected_ids) in [("--all", &ids[..]), ("-n3", &ids[2497..])] {
        let log = device.run_json(&["log", &feed[..6], option])?;
        assert!(log["posts"].as_array().unwrap().iter().map(|post| post["id"].as_str().unwrap()).eq(expected_ids));
    }

    let mut command = harness.create_command(&[]);
    command.args(device.create_invocation(&["log", "Garden", "--all"]).arguments);
    let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    assert_contains(&BufReader::new(child.stdout.take().unwrap()).lines().next().unwrap()?, "Wu Lin");
    let output = child.wait_with_output()?;
    assert_eq!((output.status.code(), output.stderr), (Some(0), Vec::new()));
    Ok(())
}

#[test]
fn log_in_a_pager_does_not_lock_out_other_commands() -> Result<()> {
    let harness = create_harness()?;
    let mut device = harness.start_person("Wu Lin", None)?;
    device.api.publish_batch(device.account.personal_feed.as_ref().unwrap(), &vec!["x".repeat(1000); 500])?;
    device.process.terminate()?;
    let mut command = harness.create_command(&[]);
    let mut child =
        command.args(device.create_invocation(&["log", "Wu Lin"]).arguments).stdout(Stdio::piped()).spawn()?;
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    lines.next().unwrap()?;
    device.run_json(&["post", "Wu Lin", "meanwhile"])?;
    assert_eq!(lines.count(), 999);
    assert!(child.wait()?.success());
    Ok(())
}

#[test]
fn sync_without_a_daemon_carries_imported_posts_to_the_relays() -> Result<()> {
    const POST_COUNT: usize = 5000;
    let mut fixture = FeedFixture::start(3)?;
    fixture.member_phone.process.terminate()?;
    let FeedFixture { harness, phone, laptop, member_phone: carrier, feed, .. } = &fixture;
    laptop.api.set_online(false)?;
    laptop.api.publish_batch(feed, &vec!["x".repeat(1000); POST_COUNT])?;
    let path = harness.allocate_path("export");
    laptop.run_json(&["export", path.to_str().unwrap(), "--feed", feed])?;
    carrier.run_json(&["import", path.to_str().unwrap(), "--offline"])?;
    carrier.run_json(&["sync"])?;
    assert_eq!(harness.wait_until_converged(feed, &[phone, laptop], CONVERGENCE_TIMEOUT)?.len(), POST_COUNT);
    Ok(())
}

#[test]
fn unreachable_relays_are_reported_and_the_post_is_kept() -> Result<()> {
    let harness = create_harness()?;
    let mut network = harness.create_network(2)?;
    let mut device = harness.create_device("phone");
    device.init_identity("Wu Lin", Some(&network))?;
    let output = device.run_command(&["post", "Wu Lin", "Hello"])?;
    assert_contains(&output.stderr, "have not been saved since");
    assert_contains(&output.into_stdout()?, "on this device");
    assert_eq!(device.run_json(&["status"])?["delivery_problem"]["code"], "relays_unreachable");
    let doctor = device.run_command(&["doctor"])?;
    assert_eq!(doctor.status.code(), Some(1));
    assert_contains(&doctor.stdout, "error  relays");

    network.start_relays()?;
    assert_eq!(device.run_json(&["sync"])?["unsaved_count"], 0);
    assert_contains(&device.run_command(&["log", "Wu Lin"])?.into_stdout()?, "[saved]");
    device.run_json(&["doctor"]).map(drop)
}
