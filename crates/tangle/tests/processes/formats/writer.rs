//! Writes a fixture with the present build. A new format version gets a new fixture, and the old ones stay.

use std::fs;
use std::path::PathBuf;

use serde_json::json;
use tangle_harness::Result;

use super::{copy_directory, describe_device, publish_once, run_relay_check};
use crate::support::{CONVERGENCE_TIMEOUT, create_harness};

#[test]
#[ignore = "writes a fixture to the new directory TANGLE_FIXTURE_DIRECTORY"]
fn write_fixture() -> Result<()> {
    let output_directory = PathBuf::from(std::env::var_os("TANGLE_FIXTURE_DIRECTORY").unwrap());
    fs::create_dir(&output_directory)?;
    let harness = create_harness()?;
    // With one relay, the fixture's relay dials nobody, and the outbox keeps posts with one receipt.
    let mut network = harness.start_network(1)?;
    let mut phone = harness.start_person("Wu Lin", Some(&network))?;
    let laptop = harness.link_device("laptop", &phone, "standard")?;
    let member_phone = harness.start_person("Zhao Min", Some(&network))?;
    let feed = phone.api.create_feed("Garden", false)?;
    phone.api.add_member(&feed, &member_phone.api, "writer")?;
    let first_post = phone.api.publish(&feed, "你好, 👩‍👩‍👧\r\n")?;
    let devices = [&phone, &laptop, &member_phone];
    harness.wait_until_converged(&feed, &devices, CONVERGENCE_TIMEOUT)?;
    member_phone.run_json(&["post", &feed, "reply", "--reply-to", &first_post.id])?;
    laptop.run_json(&["edit", &laptop.api.publish(&feed, "draft")?.id, "edited"])?;
    phone.run_json(&["delete", &phone.api.publish(&feed, "deleted")?.id])?;
    harness.wait_until_converged(&feed, &devices, CONVERGENCE_TIMEOUT)?;
    phone.api.revoke_device(&laptop.account.key)?;
    phone.run_json(&["app", "add", "bot", "--feed", &feed])?;
    // The invite expires, so the tests check only that its record decodes.
    phone.run_json(&["feed", "invite", &feed])?;
    harness.wait_until_converged(&feed, &[&phone, &member_phone], CONVERGENCE_TIMEOUT)?;

    // The last post is published offline, so that it has no receipt.
    phone.process.terminate()?;
    phone.start_with(&["--offline"])?;
    let idempotent_post = publish_once(&phone.api, &feed)?;
    phone.run_json(&["export", output_directory.join("export.tangle").to_str().unwrap()])?;
    let device = describe_device(&phone)?;
    phone.process.kill();
    fs::remove_file(phone.data_directory.join("api.json"))?;
    let relay = &mut network.relays[0];
    relay.process.terminate()?;
    let report = run_relay_check(&harness, &relay.data_directory)?.into_json()?;

    copy_directory(&phone.data_directory, &output_directory.join("device"))?;
    copy_directory(&relay.data_directory, &output_directory.join("relay"))?;
    copy_directory(&network.directory, &output_directory.join("network"))?;
    let expected = json!({ "feed": feed, "device": device, "idempotent_post": idempotent_post, "relay": report });
    Ok(fs::write(output_directory.join("expected.json"), format!("{expected:#}\n"))?)
}
