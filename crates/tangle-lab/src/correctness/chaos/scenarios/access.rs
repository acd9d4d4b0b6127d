//! Removed members, stolen devices and recovery.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use tangle_relay::PolicyList;
use tangle_relay::operator::NetworkDirectory;

use super::{RELAY_COUNT, STEP_TIMEOUT, Scenario, User, read_final_states};
use crate::correctness::chaos::CONVERGENCE_LIMIT;
use crate::correctness::check::record::Operation;
use crate::correctness::recording::{Forgery, get_unix_time_us};

const GRACE_PERIOD: Duration = Duration::from_secs(2);
/// The time that a relay gets to pass on what it must not.
const LEAK_OBSERVATION_TIME: Duration = Duration::from_secs(3);

/// Returns a post of the thief's key that descends from the newest one, to import at a member.
fn create_stolen_key_forgery(thief: &User) -> Result<Option<Forgery>> {
    let key = std::fs::read_to_string(thief.device.data_directory.join("device.key"))?.trim().parse()?;
    Ok(Some(Forgery::Child(Box::new(key))))
}

/// One member is removed while online and one while offline, and a laptop is revoked. They, and an outsider, go on
/// reading from the relays and from a member, across restarts, while the owner posts and deletes.
pub fn run_removal(scenario: &mut Scenario) -> Result<()> {
    let mut owner = scenario.start_person("owner")?;
    let feed = scenario.create_feed(&mut owner)?;
    let mut member = scenario.add_writer(&mut owner, &feed, "member", true)?;
    let mut online = scenario.add_writer(&mut owner, &feed, "removed-online", false)?;
    let mut offline = scenario.add_writer(&mut owner, &feed, "removed-offline", false)?;
    let mut laptop = scenario.link_device("laptop", &owner, "standard")?;
    let mut outsider = scenario.start_person("outsider")?;
    outsider.follow_feed(&feed)?;
    scenario.publish_saved(&mut laptop, &feed)?;
    offline.device.api.set_online(false)?;
    offline.client.publish_post(&feed, None)?;
    owner.client.publish_post(&feed, None)?;

    owner.client.remove_member(&feed, online.get_identity())?;
    owner.client.publish_post(&feed, None)?;
    owner.client.remove_member(&feed, offline.get_identity())?;
    owner.client.revoke_key(&laptop.device.account.key)?;
    owner.client.publish_batch(&feed, 3)?;
    owner.client.delete_newest_post()?;
    offline.device.api.set_online(true)?;
    scenario.observe_convergence(&mut [&mut owner, &mut member, &mut online, &mut offline, &mut laptop])?;

    scenario.publish_saved(&mut member, &feed)?;
    owner.client.import_newest_post(&mut member.client, &feed, create_stolen_key_forgery(&laptop)?)?;
    let restarted_relay = scenario.rng.random_range(0..RELAY_COUNT);
    scenario.fleet.network.relays[restarted_relay].start()?;
    owner.restart_with(&[])?;
    for reader in [&mut online, &mut offline, &mut laptop, &mut outsider] {
        reader.restart_with(&[])?;
        reader.client.poll_revocation()?;
        reader.client.publish_post(&feed, None)?;
        // The member may refuse the connection.
        let _ = reader.device.api.sync_with(&member.device.api);
    }
    scenario.publish_saved(&mut member, &feed)?;
    std::thread::sleep(LEAK_OBSERVATION_TIME);
    read_final_states(&mut [&mut owner, &mut member, &mut online, &mut offline, &mut laptop, &mut outsider])
}

/// A thief has two copies of a laptop, because a device that learns of its revocation signs nothing more. One uploads
/// at once, and the other after the grace period and a restart of the only running relay.
pub fn run_grace_period(scenario: &mut Scenario) -> Result<()> {
    scenario.configure_relays(&format!("[limits]\ndrain_window_seconds = {}", GRACE_PERIOD.as_secs()))?;
    let mut owner = scenario.start_person("owner")?;
    let feed = scenario.create_feed(&mut owner)?;
    let mut laptop = scenario.link_device("laptop", &owner, "standard")?;
    laptop.device.process.terminate()?;
    let mut copy = scenario.fleet.harness.create_device("laptop-copy");
    let mut command = scenario.fleet.harness.create_program_command("cp");
    ensure!(
        command.arg("-a").args([&laptop.device.data_directory, &copy.data_directory]).status()?.success(),
        "cp failed"
    );
    copy.start_with(&["--offline"])?;
    let mut copy = scenario.create_user(copy, &laptop.feeds)?;
    laptop.restart_with(&["--offline"])?;
    owner.client.revoke_key(&laptop.device.account.key)?;
    scenario.wait_until_replicated(&[&owner])?;

    let home = scenario.rng.random_range(0..RELAY_COUNT);
    scenario.kill_relays((0..RELAY_COUNT).filter(|&index| index != home));
    let grace_period_us = GRACE_PERIOD.as_micros().try_into()?;
    for thief in [&mut laptop, &mut copy] {
        thief.client.publish_batch(&feed, 3)?;
        let start_us = get_unix_time_us();
        thief.device.api.set_online(true)?;
        scenario.fleet.harness.wait_until("the thief has reached a relay", STEP_TIMEOUT, || {
            Ok(thief.device.api.get_status()?.is_revoked)
        })?;
        std::thread::sleep(LEAK_OBSERVATION_TIME);
        thief.device.process.kill();
        thief.client.record(start_us, Operation::RevokedUpload { home, grace_period_us });
        std::thread::sleep(GRACE_PERIOD);
        scenario.fleet.network.relays[home].start()?;
    }
    scenario.fleet.network.start_relays()?;
    scenario.wait_until_replicated(&[])?;
    read_final_states(&mut [&mut owner])
}

/// An owner recovers from the theft of a `manage` device. The thief, offline, has deleted a post, removed a member
/// and revoked the owner's laptop. All of that reaches the member and the relays after the recovery.
pub fn run_recovery(scenario: &mut Scenario) -> Result<()> {
    let mut thief = scenario.start_person("stolen-phone")?;
    let feed = scenario.create_feed(&mut thief)?;
    let mut member = scenario.add_writer(&mut thief, &feed, "member", false)?;
    let laptop = scenario.link_device("laptop", &thief, "standard")?;
    scenario.wait_until_replicated(&[&thief, &laptop])?;
    thief.device.api.set_online(false)?;
    let old_keys = [&thief, &laptop].map(|user| user.device.account.key.clone());
    drop(laptop);

    let mut device = scenario.fleet.harness.create_device("recovered");
    let phrase = thief.device.account.recovery_phrase.as_ref().context("`init` printed no recovery phrase")?;
    for key in old_keys.clone() {
        scenario.recorder.record_instant(&device.name, Operation::KeyRevocationRequest { key });
    }
    device.init(&["--recover", "--network", &scenario.fleet.network.ticket], phrase)?;
    device.start()?;
    let mut owner = scenario.create_user(device, &thief.feeds)?;
    old_keys.iter().for_each(|key| owner.client.record_instant(Operation::KeyRevoked { key: key.clone() }));
    owner.client.record_instant(Operation::Recovered);
    scenario.wait_until_converged(&[&member, &owner])?;
    owner.device.api.call::<serde_json::Value>("POST", "/v1/key-notices", serde_json::Value::Null)?;
    let contact = member.device.api.get_status()?.contact;
    owner.client.grant_role(&feed, (member.get_identity(), &contact), "writer", true)?;
    scenario.publish_saved(&mut owner, &feed)?;
    scenario.wait_until_converged(&[&member, &owner])?;
    for user in [&owner, &member] {
        user.client.record_instant(Operation::WriteAccess { feed: feed.clone() });
    }

    member.client.import_newest_post(&mut owner.client, &feed, create_stolen_key_forgery(&thief)?)?;
    thief.client.delete_newest_post()?;
    thief.client.publish_post(&feed, None)?;
    thief.device.api.revoke_members(&feed, &[member.get_identity()])?;
    thief.device.api.revoke_device(&old_keys[1])?;
    // The member may refuse the connection.
    let _ = thief.device.api.sync_with(&member.device.api);
    thief.device.api.set_online(true)?;
    scenario.observe_convergence(&mut [&mut owner, &mut member, &mut thief])?;
    scenario.publish_saved(&mut owner, &feed)?;
    scenario.publish_saved(&mut member, &feed)?;
    read_final_states(&mut [&mut owner, &mut member, &mut thief])
}

/// A laptop deletes a post, and a phone that is offline revokes the laptop and posts the key notice.
pub fn run_raced_deletion(scenario: &mut Scenario) -> Result<()> {
    let mut phone = scenario.start_person("phone")?;
    let feed = scenario.create_feed(&mut phone)?;
    let mut member = scenario.add_writer(&mut phone, &feed, "member", true)?;
    let mut laptop = scenario.link_device("laptop", &phone, "standard")?;
    scenario.publish_saved(&mut laptop, &feed)?;
    scenario.wait_until_converged(&[&laptop, &phone])?;
    phone.restart_with(&["--offline"])?;
    laptop.client.delete_newest_post()?;
    scenario.wait_until_converged(&[&laptop, &member])?;
    member.read_timelines()?;

    phone.client.revoke_key(&laptop.device.account.key)?;
    phone.device.api.call::<serde_json::Value>("POST", "/v1/key-notices", serde_json::Value::Null)?;
    phone.device.api.set_online(true)?;
    scenario.observe_convergence(&mut [&mut phone, &mut member])?;
    read_final_states(&mut [&mut phone, &mut member])
}

/// A stolen laptop adds an accomplice while the phone runs its cascade offline. The phone is then killed, and so is a relay.
pub fn run_cascade(scenario: &mut Scenario) -> Result<()> {
    let mut phone = scenario.start_person("phone")?;
    let feed = scenario.create_feed(&mut phone)?;
    let mut member = scenario.add_writer(&mut phone, &feed, "member", true)?;
    let mut laptop = scenario.link_device("laptop", &phone, "standard")?;
    phone.restart_with(&["--offline"])?;
    let key = laptop.device.account.key.clone();
    phone.client.record_instant(Operation::KeyRevocationRequest { key: key.clone() });
    phone.device.api.call::<serde_json::Value>(
        "DELETE",
        &format!("/v1/devices/{key}?cascade=true"),
        serde_json::Value::Null,
    )?;
    let mut accomplice = scenario.add_writer(&mut laptop, &feed, "accomplice", false)?;
    scenario.wait_until_replicated(&[&laptop])?;

    let relay = scenario.rng.random_range(0..RELAY_COUNT);
    scenario.kill_relays([relay]);
    phone.restart_with(&[])?;
    std::thread::sleep(scenario.rng.random_range(Duration::ZERO..Duration::from_millis(200)));
    phone.restart_with(&[])?;
    scenario.fleet.network.relays[relay].start()?;
    std::thread::sleep(CONVERGENCE_LIMIT);
    phone.client.record_instant(Operation::KeyRevoked { key });
    // No call returns the ID of a removal that the device signs by itself.
    let identity = accomplice.get_identity().to_owned();
    phone.client.record_instant(Operation::MemberRemoved { feed: feed.clone(), identity, id: String::new() });
    scenario.publish_saved(&mut phone, &feed)?;
    scenario.observe_convergence(&mut [&mut member, &mut phone, &mut accomplice, &mut laptop])?;
    scenario.publish_saved(&mut member, &feed)?;
    std::thread::sleep(LEAK_OBSERVATION_TIME);
    read_final_states(&mut [&mut phone, &mut member, &mut accomplice, &mut laptop])
}

/// The relays refuse the owner's posts at a storage quota, and the owner then removes a member.
pub fn run_quota(scenario: &mut Scenario) -> Result<()> {
    let mut owner = scenario.start_person("owner")?;
    let feed = scenario.create_feed(&mut owner)?;
    let mut member = scenario.add_writer(&mut owner, &feed, "member", true)?;
    let mut removed = scenario.add_writer(&mut owner, &feed, "removed", false)?;
    scenario.wait_until_replicated(&[&owner, &member, &removed])?;
    scenario.configure_relays("[limits]\nidentity_storage_bytes = 1")?;

    let start_us = get_unix_time_us();
    owner.client.publish_batch(&feed, 3)?;
    std::thread::sleep(scenario.rng.random_range(Duration::ZERO..LEAK_OBSERVATION_TIME));
    owner.client.remove_member(&feed, removed.get_identity())?;
    std::thread::sleep(CONVERGENCE_LIMIT);
    member.client.read_members(&feed)?;
    scenario.recorder.record("", start_us, Operation::QuotaExhausted);

    scenario.configure_relays("[limits]")?;
    scenario.publish_saved(&mut member, &feed)?;
    scenario.observe_convergence(&mut [&mut owner, &mut member, &mut removed])?;
    read_final_states(&mut [&mut owner, &mut member, &mut removed])
}

/// The operator blocks a member while a relay is down. The member posts, and the operator ends the block while another is down.
pub fn run_block(scenario: &mut Scenario) -> Result<()> {
    let mut owner = scenario.start_person("owner")?;
    let feed = scenario.create_feed(&mut owner)?;
    let mut member = scenario.add_writer(&mut owner, &feed, "member", true)?;
    scenario.wait_until_replicated(&[&owner, &member])?;
    let (directory, identity) =
        (NetworkDirectory::open(&scenario.fleet.network.directory)?, member.get_identity().parse()?);
    for (index, is_blocked) in [(0, true), (1, false)] {
        scenario.kill_relays([index]);
        scenario.record_fault(&format!("set the block of the member to {is_blocked}"));
        directory.change_list(PolicyList::BlockedIdentities, &[identity], is_blocked)?;
        member.client.publish_batch(&feed, 3)?;
        scenario.fleet.network.relays[index].start()?;
        scenario.publish_saved(&mut owner, &feed)?;
    }
    scenario.publish_saved(&mut member, &feed)?;
    scenario.observe_convergence(&mut [&mut owner, &mut member])?;
    read_final_states(&mut [&mut owner, &mut member])
}
