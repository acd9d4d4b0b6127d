//! A stolen laptop keeps writing while its owner revokes it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};

use tangle_harness::{ApiClient, Result};

use crate::support::{CONVERGENCE_TIMEOUT, FeedFixture, assert_contains, collect_ids, run_failing_command};

const BATCH_SIZE: usize = 500;

/// Reads the timeline until `is_done`, and checks that each reading keeps the previous one's posts in their order.
fn watch_timeline(api: &ApiClient, feed: &str, is_done: &AtomicBool) -> Result<()> {
    let mut previous: Vec<String> = Vec::new();
    loop {
        let is_last = is_done.load(Ordering::SeqCst);
        let present: Vec<_> = api.list_posts(feed)?.into_iter().map(|post| post.id).collect();
        let mut remaining = present.iter();
        assert!(previous.iter().all(|id| remaining.any(|other| other == id)), "a shown post vanished or moved");
        if is_last {
            return Ok(());
        }
        previous = present;
    }
}

/// ```text
/// 1,000 posts ─┬─ 2,000 posts ── 2,000 posts     laptop
///              └─ key_notice ── 1 post           phone
/// ```
/// The member's phone gets the first 2,000 late posts directly and before the notice, the phone gets them through the relays
/// after it, and the last 2,000 come from the laptop's own relay connection.
#[test]
fn five_thousand_posts_race_their_devices_revocation() -> Result<()> {
    let fixture = FeedFixture::start(3)?;
    let FeedFixture { harness, phone, laptop, member_phone, feed, .. } = &fixture;
    let observers = [phone, member_phone];
    let streams = observers.iter().map(|device| device.api.open_events(None)).collect::<Result<Vec<_>>>()?;
    let publish = |batch_count| laptop.api.publish_batch(feed, &vec!["stolen"; batch_count * BATCH_SIZE]);
    let race = || -> Result<_> {
        let early_ids = publish(2)?;
        harness.wait_until_converged(feed, &[phone, laptop, member_phone], CONVERGENCE_TIMEOUT)?;
        laptop.api.set_online(false)?;
        member_phone.api.set_online(false)?;
        let mut late_ids = publish(4)?;
        phone.api.revoke_device(&laptop.account.key)?;
        phone.api.publish_saved(feed, "my laptop was stolen")?;
        laptop.api.sync_with(&member_phone.api)?;
        late_ids.extend(publish(4)?);
        member_phone.api.set_online(true)?;
        laptop.api.set_online(true)?;
        harness.wait_until("the late posts arrive", CONVERGENCE_TIMEOUT, || {
            Ok(phone.api.get_feed(feed)?.post_count == 5001)
        })?;
        Ok((early_ids, late_ids, harness.wait_until_converged(feed, &observers, CONVERGENCE_TIMEOUT)?))
    };
    let is_done = AtomicBool::new(false);
    let (early_ids, late_ids, timeline) = std::thread::scope(|scope| {
        let watchers = observers.map(|device| {
            let (api, is_done) = (device.api.clone(), &is_done);
            scope.spawn(move || watch_timeline(&api, feed, is_done))
        });
        let result = race();
        is_done.store(true, Ordering::SeqCst);
        watchers.into_iter().try_for_each(|watcher| watcher.join().unwrap())?;
        result
    })?;

    let labels: BTreeMap<_, _> = timeline.iter().map(|post| (&post.id, post.concurrent_with_revocation)).collect();
    assert!(early_ids.iter().all(|id| !labels[id]) && late_ids.iter().all(|id| labels[id]));
    for stream in streams {
        let mut ids = Vec::new();
        while ids.len() < timeline.len() {
            let event = stream.receive_event(CONVERGENCE_TIMEOUT)?.expect("the stream has every shown post");
            ids.extend(event.parse_post()?.map(|post| post.id));
        }
        assert_eq!(ids.iter().cloned().collect::<BTreeSet<_>>(), collect_ids(&timeline));
        let mut remaining = ids.iter();
        assert!(early_ids.iter().chain(&late_ids).all(|id| remaining.any(|other| other == id)), "events are causal");
    }
    assert!(laptop.api.get_status()?.is_revoked);
    let response = laptop.api.send_request("POST", &format!("/v1/feeds/{feed}/posts"), &[], br#"{"text":"again"}"#)?;
    assert_eq!(response.status, 403);
    assert_contains(&response.body, "revoked");
    Ok(())
}

#[test]
fn recovery_without_a_network_revokes_the_earlier_keys_at_the_first_sync() -> Result<()> {
    check_recovery_without_a_network(&["--recover"], true)
}

#[test]
fn defer_revocation_omits_the_warning() -> Result<()> {
    check_recovery_without_a_network(&["--recover", "--defer-revocation"], false)
}

fn check_recovery_without_a_network(arguments: &[&str], has_warning: bool) -> Result<()> {
    let harness = crate::support::create_harness()?;
    let phone = harness.start_person("Wu Lin", None)?;
    let feed = phone.api.create_feed("Garden", false)?;
    phone.api.publish(&feed, "Tomatoes are in")?;
    let mut recovered = harness.create_device("new phone");
    let phrase = phone.account.recovery_phrase.as_ref().unwrap();
    let output = harness
        .run_command(recovered.create_invocation(&["init"]).with_arguments(arguments).with_stdin(phrase.as_str()))?;
    assert_eq!(output.stderr.contains("no earlier key is revoked yet"), has_warning);
    output.into_stdout()?;
    recovered.start()?;
    let invocation = recovered.create_invocation(&["sync", &phone.api.get_status()?.peer_ticket]);
    harness.run_command(invocation.with_stdin(phrase.as_str()))?.into_stdout()?;
    assert_eq!(recovered.api.list_posts(&feed)?.len(), 1);
    assert!(phone.api.get_status()?.is_revoked);
    let list_feed_ids =
        |api: &ApiClient| api.list_feeds().map(|feeds| Vec::from_iter(feeds.into_iter().map(|feed| feed.id)));
    assert_eq!(list_feed_ids(&recovered.api)?, list_feed_ids(&phone.api)?);
    recovered.api.publish(&feed, "I am back").map(drop)
}

#[test]
fn a_sync_after_a_recovery_without_a_network_needs_the_phrase_and_keeps_the_keys() -> Result<()> {
    let harness = crate::support::create_harness()?;
    let [lost, member] = ["lost", "member"].map(|name| harness.start_person(name, None).unwrap());
    let feed = member.api.create_feed("Garden", false)?;
    member.api.add_member(&feed, &lost.api, "writer")?;
    member.api.publish(&feed, "Tomatoes are in")?;
    let mut recovered = harness.create_device("recovered");
    let [phrase, other_phrase] = [&lost, &member].map(|device| device.account.recovery_phrase.as_deref().unwrap());
    recovered.init(&["--recover"], phrase)?;
    let peer_ticket = member.api.get_status()?.peer_ticket;
    let run_sync = |stdin| harness.run_command(recovered.create_invocation(&["sync", &peer_ticket]).with_stdin(stdin));
    assert_contains(&run_sync("")?.into_stdout().unwrap_err().to_string(), "some feeds stay encrypted");
    assert_contains(&run_sync(other_phrase)?.into_stdout().unwrap_err().to_string(), "is not that of identity");
    run_sync(phrase)?.into_stdout()?;
    assert_contains(&recovered.run_command(&["log", "Garden"])?.into_stdout()?, "Tomatoes are in");
    run_sync("")?.into_stdout().map(drop)
}

#[test]
fn a_recovery_without_a_network_joins_one_only_with_the_phrase() -> Result<()> {
    let harness = crate::support::create_harness()?;
    let (network, lost) = (harness.start_network(3)?, harness.start_person("lost", None)?);
    let (mut recovered, phrase) =
        (harness.create_device("recovered"), lost.account.recovery_phrase.as_deref().unwrap());
    recovered.init(&["--recover"], phrase)?;
    let error = recovered.run_command(&["connect", &network.ticket])?.into_stdout().unwrap_err();
    assert_contains(&error.to_string(), "init --recover --network");
    // The identity has never been on this network.
    let error = recovered.init(&["--recover", "--network", &network.ticket], phrase).unwrap_err();
    assert_contains(&error.to_string(), "this network has no identity");
    recovered.init(&["--recover", "--network", &network.ticket, "--defer-revocation"], phrase)?;
    recovered.run_json(&["sync"]).map(drop)
}

#[test]
fn recovery_lists_the_devices_and_apps_that_it_revokes() -> Result<()> {
    let fixture = FeedFixture::start(3)?;
    let FeedFixture { harness, network, phone, laptop, .. } = &fixture;
    phone.run_json(&["app", "add", "weather-bot", "--feed", "Garden"])?;
    fixture.wait_until_saved()?;
    let recovered = harness.create_device("new phone");
    let recover = |kept_key| {
        let invocation =
            recovered.create_invocation(&["init", "--recover", "--network", &network.ticket, "--keep", kept_key]);
        harness.run_command(invocation.with_stdin(phone.account.recovery_phrase.as_deref().unwrap()))
    };
    assert_contains(&recover("weather-bot")?.stderr, "cannot be kept without the device");
    let output = recover(&laptop.account.key)?.into_stdout()?;
    assert_contains(&output, &format!("{}  manage", &phone.account.key[..10]));
    assert_contains(&output, "weather-bot");
    assert!(!output.contains(&laptop.account.key[..10]), "{output}");
    Ok(())
}

/// ```text
/// root ─┬─ add(stolen) ────┬─ revoke(first)      the thief has seen `add(first)`, but not its own revocation
///       └─ add(first) ─────┘
/// ```
#[test]
fn recovery_without_a_network_is_incomplete_until_it_is_repeated_in_place() -> Result<()> {
    check_repetition_in_place(&["--recover", "--format", "1"], true)
}

#[test]
fn a_thief_cannot_revoke_the_default_key_of_a_recovery_without_a_network() -> Result<()> {
    check_repetition_in_place(&["--recover"], false)
}

fn check_repetition_in_place(arguments: &[&str], is_revocable: bool) -> Result<()> {
    let fixture = FeedFixture::start(3)?;
    let FeedFixture { harness, network, phone: stolen, feed, .. } = &fixture;
    let phrase = stolen.account.recovery_phrase.as_deref().unwrap();
    let mut recovered = harness.create_device("new phone");
    recovered.init(arguments, phrase)?;
    let first_key = recovered.account.key.clone();
    recovered.run_json(&["feed", "create", "Notes"])?;
    recovered.run_json(&["post", "Notes", "written meanwhile"])?;
    assert_contains(&recovered.run_command(&["status"])?.stdout, "recovery is incomplete");
    let archive = harness.allocate_path("archive").display().to_string();
    recovered.run_json(&["export", &archive])?;
    stolen.run_json(&["import", &archive])?;
    assert_eq!(stolen.api.revoke_device(&first_key).is_ok(), is_revocable);

    recovered.init(&["--recover", "--network", &network.ticket], phrase)?;
    recovered.start()?;
    recovered.api.publish_saved(feed, "I am back")?;
    harness.wait_until_saved(&recovered, CONVERGENCE_TIMEOUT)?;
    assert_eq!(recovered.api.list_posts("Notes")?.len(), 1);
    assert!(!recovered.run_command(&["status"])?.stdout.contains("recovery is incomplete"));
    let live_keys =
        recovered.api.list_devices()?.into_iter().filter(|device| !device.is_revoked).map(|device| device.key);
    assert_eq!(Vec::from_iter(live_keys), [recovered.account.key.clone()]);
    recovered.process.terminate()?;
    assert_contains(&recovered.init(&["--recover"], phrase).unwrap_err().to_string(), "already has an identity");
    Ok(())
}

#[test]
fn revocation_without_a_network_reaches_members_by_direct_sync() -> Result<()> {
    let harness = crate::support::create_harness()?;
    let (phone, member_phone) = (harness.start_person("Wu Lin", None)?, harness.start_person("Zhao Min", None)?);
    let carrier = harness.start_person("Li Na", None)?;
    let feed = phone.api.create_feed("Garden", false)?;
    phone.api.add_member(&feed, &carrier.api, "writer")?;
    phone.api.add_member(&feed, &member_phone.api, "writer")?;
    let laptop = harness.link_device("laptop", &phone, "standard")?;
    phone.run_json(&["device", "revoke", &laptop.account.key])?;
    // The phone's own peer reads the revocation from its `Hello`. Only a key notice carries it further.
    phone.api.sync_with(&carrier.api)?;
    carrier.api.sync_with(&member_phone.api)?;
    member_phone.api.publish(&feed, "not for the thief")?;
    laptop.api.sync_with(&member_phone.api)?;
    assert_eq!(laptop.api.list_posts(&feed)?.len(), 0);
    Ok(())
}

#[test]
fn revocation_without_a_current_home_reports_pending_notices_and_posts_them_later() -> Result<()> {
    let mut fixture = FeedFixture::start(3)?;
    fixture.wait_until_saved()?;
    fixture.network.relays.iter_mut().for_each(|relay| relay.process.kill());
    let arguments = ["device", "revoke", &fixture.laptop.account.key];
    let output = fixture.phone.run_command(&arguments)?;
    assert_contains(&output.stderr, "still works in 2 feeds");
    output.into_stdout()?;
    assert_contains(&fixture.phone.run_command(&["doctor"])?.stdout, "tangle device notify");
    let late_id = fixture.laptop.api.publish(&fixture.feed, "stolen")?.id;
    fixture.laptop.api.set_online(false)?;
    fixture.laptop.api.sync_with(&fixture.member_phone.api)?;
    fixture.member_phone.api.set_online(false)?;

    fixture.network.start_relays()?;
    let FeedFixture { harness, phone, member_phone, .. } = &fixture;
    harness.wait_until("the notices are posted", CONVERGENCE_TIMEOUT, || {
        Ok(phone.run_json(&arguments)?["pending_notice_feeds"] == serde_json::json!([]))
    })?;
    // The member_phone has shown the post without a label, so it needs an event to read the feed again.
    assert_eq!(member_phone.api.get_post(&late_id)?["concurrent_with_revocation"], false);
    let stream = member_phone.api.open_events(Some("now"))?;
    member_phone.api.set_online(true)?;
    let event = stream.receive_event(CONVERGENCE_TIMEOUT)?.expect("an event");
    assert_eq!(event.name, "revocation");
    assert_contains(&event.data, &fixture.feed);
    assert_eq!(member_phone.api.get_post(&late_id)?["concurrent_with_revocation"], true);
    Ok(())
}

#[test]
fn offline_revocations_report_what_is_exposed_and_no_success() -> Result<()> {
    let fixture = FeedFixture::start(3)?;
    let FeedFixture { harness, phone, laptop, .. } = &fixture;
    phone.api.set_online(false)?;
    let output = phone.run_command(&["feed", "revoke", "Garden", "Zhao Min"])?;
    assert_contains(&output.stdout, "not in effect");
    assert_contains(&output.stderr, "still have their former access to Garden");
    assert_contains(&phone.run_command(&["device", "revoke", &laptop.account.key])?.stdout, "not in effect");
    assert_contains(&phone.run_command(&["device", "notify"])?.stderr, "still works in 2 feeds");
    assert_eq!(phone.run_command(&["status"])?.stdout.matches("warning:").count(), 2);
    phone.api.set_online(true)?;
    harness.wait_until("the warnings end", CONVERGENCE_TIMEOUT, || {
        Ok(!phone.run_command(&["status"])?.stdout.contains("warning:"))
    })
}

#[test]
fn last_manage_device_revokes_itself_only_with_force() -> Result<()> {
    let harness = crate::support::create_harness()?;
    let phone = harness.start_person("Wu Lin", None)?;
    let key = &phone.account.key[..10];
    assert_contains(&run_failing_command(&phone, &["device", "revoke", key]), "--force");
    assert!(!phone.api.get_status()?.is_revoked);
    phone.run_json(&["device", "revoke", key, "--force"])?;
    assert!(phone.api.get_status()?.is_revoked);
    Ok(())
}

#[test]
fn a_demoted_writer_still_reads_and_a_member_who_leaves_is_gone() -> Result<()> {
    let fixture = FeedFixture::start(3)?;
    let FeedFixture { harness, phone, member_phone, feed, .. } = &fixture;
    phone.api.grant_role(feed, &[&member_phone.account.identity], "reader")?;
    phone.api.publish(feed, "after the demotion")?;
    assert_eq!(fixture.wait_until_converged()?.len(), 1);
    assert_contains(&member_phone.api.publish(feed, "refused").unwrap_err().to_string(), "writer");
    member_phone.run_json(&["feed", "leave", "Garden"])?;
    harness.wait_until("the member is gone", CONVERGENCE_TIMEOUT, || Ok(phone.api.list_members(feed)?.len() == 1))?;
    assert!(member_phone.api.list_feeds()?.iter().all(|entry| entry.id != *feed));
    Ok(())
}
