//! Real devices and relays on packet-level links. Times are counted in long round trips, so they hold under load.

use std::path::Path;
use std::process::Command;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::Result;
use serde_json::{Value, json};
use tangle_harness::{Device, Harness, Network, rerun_test_in_namespace};
use tangle_lab::correctness::chaos::namespaces::{Router, get_host_ip};
use tangle_lab::mobile_link::{LinkConditions, LinkProfile, MobileLink, SERVER_IP, drop_udp_and_fast_open};

use crate::support::find_tangle_binary;

const TIMEOUT: Duration = Duration::from_secs(60);
/// A body of 200 bytes with its signature. Its encoding in a stream is longer.
const POST_BYTES: u64 = 264;

/// A phone behind a mobile link, and the same person's laptop beside the relays.
struct Scene {
    phone: Device,
    laptop: Device,
    feed: String,
    link: MobileLink,
    network: Network,
    router: Router,
    harness: Harness,
}

fn create_conditions(kilobits_per_s: f64, round_trip_ms: f64) -> LinkConditions {
    LinkConditions { round_trip_ms: round_trip_ms..=round_trip_ms, bits_per_s: kilobits_per_s * 1e3, loss_share: 0.0 }
}

fn start_phone(harness: &Harness, router: &Router, network: &Network) -> Result<Device> {
    let mut phone = harness.create_device("phone");
    (phone.process.invocation.prefix, phone.api_address) = (router.create_prefix(0), format!("{}:0", get_host_ip(0)));
    phone.init_identity("Wu Lin", Some(network))?;
    phone.start()?;
    Ok(phone)
}

impl Scene {
    /// Leaves the phone current and offline.
    fn start() -> Result<Self> {
        let harness = Harness::new(find_tangle_binary())?;
        // `rerun_test_in_namespace` has left the outer namespace.
        let router = Router::create(&harness, 1, Path::new(""))?;
        let link = MobileLink::create(&router, 0, 1)?;
        let mut network = harness.create_network_at(&[7000, 7001, 7002].map(|port| format!("{SERVER_IP}:{port}")))?;
        network.start_relays()?;
        let phone = start_phone(&harness, &router, &network)?;
        let (feed, laptop) =
            (phone.api.create_feed("Garden", false)?, harness.link_device("laptop", &phone, "manage")?);
        let scene = Self { phone, laptop, feed, link, network, router, harness };
        scene.harness.wait_until_converged(&scene.feed, &[&scene.phone, &scene.laptop], TIMEOUT)?;
        scene.link.set_conditions(LinkProfile::Good.into());
        (0..2).try_for_each(|_| scene.time_reconnect().map(drop))?;
        Ok(scene)
    }

    fn publish_posts(&self, author: &Device, post_count: usize) -> Result<()> {
        author.api.publish_batch(
            &self.feed,
            &vec!["a".repeat(198 - tangle_core::encryption::ENCRYPTION_OVERHEAD_BYTES); post_count],
        )?;
        Ok(self.harness.wait_until_saved(&self.laptop, TIMEOUT)?)
    }

    fn count_posts(&self, device: &Device) -> Result<u64> {
        Ok(device.api.get_feed(&self.feed)?.post_count)
    }

    fn wait_until_settled(&self) -> Result<()> {
        Ok(self.harness.wait_until("the phone is current and its posts are saved", TIMEOUT, || {
            self.phone.api.get_status().map(|status| status.is_current && status.unsaved_count == 0)
        })?)
    }

    /// Returns the seconds until the phone is current with everything saved, and leaves it offline.
    fn time_reconnect(&self) -> Result<f64> {
        let start_time = Instant::now();
        self.phone.api.set_online(true)?;
        self.wait_until_settled()?;
        let duration = start_time.elapsed();
        self.phone.api.set_online(false)?;
        Ok(duration.as_secs_f64())
    }

    fn count_connections(&self) -> Result<usize> {
        Ok(self.phone.process.read_log()?.matches("connected to a relay").count())
    }

    fn count_link_bytes(&self) -> u64 {
        self.link.upload.byte_count.load(Ordering::Relaxed) + self.link.download.byte_count.load(Ordering::Relaxed)
    }

    fn restart_phone(&mut self) -> Result<()> {
        self.phone.process.terminate()?;
        Ok(self.phone.start_with(&["--offline"]).map(drop)?)
    }
}

#[test]
fn missed_and_offline_posts_take_one_round_trip_and_at_most_two_more_in_the_worst_case() -> Result<()> {
    if rerun_test_in_namespace(
        "links::missed_and_offline_posts_take_one_round_trip_and_at_most_two_more_in_the_worst_case",
    ) {
        return Ok(());
    }
    let mut scene = Scene::start()?;
    scene.link.set_conditions(create_conditions(5000.0, 2000.0));
    let count_round_trips = |scene: &Scene| -> Result<u32> {
        scene.publish_posts(&scene.laptop, 20)?;
        scene.publish_posts(&scene.phone, 1)?;
        let expected_count = scene.count_posts(&scene.phone)? + 20;
        let seconds = scene.time_reconnect()?;
        assert_eq!(scene.count_posts(&scene.phone)?, expected_count);
        Ok((seconds / 2.0) as u32)
    };
    assert_eq!(count_round_trips(&scene)?, 1);
    scene.link.change_address()?;
    assert_eq!(count_round_trips(&scene)?, 2);
    scene.restart_phone()?;
    assert_eq!(count_round_trips(&scene)?, 2);
    drop_udp_and_fast_open()?;
    assert_eq!(count_round_trips(&scene)?, 2);
    scene.link.change_address()?;
    scene.restart_phone()?;
    assert_eq!(count_round_trips(&scene)?, 3);
    Ok(())
}

#[test]
fn the_background_is_silent_and_the_return_takes_one_round_trip() -> Result<()> {
    if rerun_test_in_namespace("links::the_background_is_silent_and_the_return_takes_one_round_trip") {
        return Ok(());
    }
    let scene = Scene::start()?;
    let set_background = |is_background: bool| {
        scene.phone.api.call::<Value>(
            "PUT",
            "/v1/network",
            json!({ "is_online": true, "is_background": is_background }),
        )
    };
    let count_packets =
        || [&scene.link.upload, &scene.link.download].map(|end| end.packet_count.load(Ordering::Relaxed));
    scene.link.set_conditions(create_conditions(5000.0, 1000.0));
    set_background(true)?;
    scene.wait_until_settled()?;
    scene.harness.wait_until(
        "the link is silent for longer than any foreground heartbeat interval",
        TIMEOUT,
        || {
            let counts = count_packets();
            std::thread::sleep(Duration::from_secs(11));
            Ok(count_packets() == counts)
        },
    )?;
    // A NAT has forgotten the UDP flow by the time of the next heartbeat.
    drop_udp_and_fast_open()?;
    let (connection_count, start_time) = (scene.count_connections()?, Instant::now());
    set_background(false)?;
    scene.wait_until_settled()?;
    assert_eq!((start_time.elapsed().as_secs(), scene.count_connections()?), (1, connection_count));
    Ok(())
}

#[test]
fn a_key_that_was_revoked_since_its_last_session_gets_no_post() -> Result<()> {
    if rerun_test_in_namespace("links::a_key_that_was_revoked_since_its_last_session_gets_no_post") {
        return Ok(());
    }
    let mut scene = Scene::start()?;
    // Only the first device may revoke the other, so the two change places.
    std::mem::swap(&mut scene.phone, &mut scene.laptop);
    std::mem::swap(&mut scene.phone.process.invocation.prefix, &mut scene.laptop.process.invocation.prefix);
    std::mem::swap(&mut scene.phone.api_address, &mut scene.laptop.api_address);
    scene.laptop.process.terminate()?;
    scene.laptop.start()?;
    scene.restart_phone()?;
    scene.time_reconnect()?;
    scene.laptop.api.revoke_device(&scene.phone.api.get_status()?.key)?;
    scene.publish_posts(&scene.laptop, 1000)?;
    let byte_count = scene.count_link_bytes();
    scene.phone.api.set_online(true)?;
    scene
        .harness
        .wait_until("the phone knows that it is revoked", TIMEOUT, || Ok(scene.phone.api.get_status()?.is_revoked))?;
    std::thread::sleep(Duration::from_secs(2));
    assert_eq!(scene.count_posts(&scene.phone)?, 0);
    assert!(scene.count_link_bytes() - byte_count < 100 * POST_BYTES);
    Ok(())
}

#[test]
fn a_transfer_on_the_poor_link_takes_at_most_1_3_times_its_posts_and_starves_no_other_device() -> Result<()> {
    if rerun_test_in_namespace(
        "links::a_transfer_on_the_poor_link_takes_at_most_1_3_times_its_posts_and_starves_no_other_device",
    ) {
        return Ok(());
    }
    let scene = Scene::start()?;
    let neighbour = start_phone(&scene.harness, &scene.router, &scene.network)?;
    let feed = neighbour.api.create_feed("Kitchen", false)?;
    scene.harness.wait_until_saved(&neighbour, TIMEOUT)?;
    scene.link.set_conditions(LinkProfile::Poor.into());
    for author in [&scene.laptop, &scene.phone] {
        scene.publish_posts(author, 1000)?;
        let byte_count = scene.count_link_bytes();
        scene.phone.api.set_online(true)?;
        neighbour.api.publish_saved(&feed, "beside the first window")?;
        let status = scene.phone.api.get_status()?;
        assert!(!status.is_current || status.unsaved_count > 0, "the other device waited for the whole transfer");
        scene.time_reconnect()?;
        let ratio = (scene.count_link_bytes() - byte_count) as f64 / (1000 * POST_BYTES) as f64;
        let overflow_counts =
            [&scene.link.upload, &scene.link.download].map(|end| end.overflow_count.load(Ordering::Relaxed));
        println!("{ratio:.3} times the posts in both directions together; overflows: {overflow_counts:?}");
        assert!(ratio <= 1.3 && overflow_counts == [0, 0]);
    }
    Ok(())
}

#[test]
fn an_upload_is_not_echoed_on_a_connection_whose_fin_was_lost() -> Result<()> {
    if rerun_test_in_namespace("links::an_upload_is_not_echoed_on_a_connection_whose_fin_was_lost") {
        return Ok(());
    }
    let scene = Scene::start()?;
    scene.link.set_conditions(create_conditions(5000.0, 100.0));
    drop_udp_and_fast_open()?;
    let rule = r#"add rule ip mobile input iifname "tower*" tcp flags & fin == fin drop"#;
    assert!(Command::new("nft").arg(rule).status()?.success());
    scene.time_reconnect()?;
    scene.publish_posts(&scene.phone, 1000)?;
    scene.link.download.byte_count.store(0, Ordering::Relaxed);
    scene.time_reconnect()?;
    let byte_count = scene.link.download.byte_count.load(Ordering::Relaxed);
    assert!(byte_count < 250 * POST_BYTES, "the phone downloaded {byte_count} bytes during its upload");
    Ok(())
}

#[test]
fn a_downlink_that_is_narrower_than_the_uplink_overflows_only_once() -> Result<()> {
    if rerun_test_in_namespace("links::a_downlink_that_is_narrower_than_the_uplink_overflows_only_once") {
        return Ok(());
    }
    let scene = Scene::start()?;
    scene.link.set_asymmetric_conditions(create_conditions(50_000.0, 400.0), create_conditions(400.0, 400.0));
    // The posts fill about 250 packets.
    for max_overflow_count in [250, 0] {
        // Until the relay has learnt of the close, it would also send the posts on the previous connection.
        std::thread::sleep(Duration::from_secs(2));
        scene.publish_posts(&scene.laptop, 1000)?;
        let seconds = scene.time_reconnect()?;
        let overflow_count = scene.link.download.overflow_count.swap(0, Ordering::Relaxed);
        println!("{overflow_count} packets overflowed, and the reconnect took {seconds:.1} s");
        assert!(overflow_count <= max_overflow_count);
    }
    Ok(())
}

#[test]
fn an_offline_post_is_saved_in_the_first_half_of_a_download() -> Result<()> {
    if rerun_test_in_namespace("links::an_offline_post_is_saved_in_the_first_half_of_a_download") {
        return Ok(());
    }
    let scene = Scene::start()?;
    (0..2).try_for_each(|_| scene.publish_posts(&scene.laptop, 800))?;
    scene.publish_posts(&scene.phone, 1)?;
    scene.link.set_conditions(create_conditions(100.0, 400.0));
    scene.phone.api.set_online(true)?;
    scene.harness.wait_until_saved(&scene.phone, TIMEOUT)?;
    assert!(scene.count_posts(&scene.phone)? < 800);
    Ok(())
}

#[test]
fn posts_are_saved_on_one_connection_at_50_kilobits_and_600_ms() -> Result<()> {
    if rerun_test_in_namespace("links::posts_are_saved_on_one_connection_at_50_kilobits_and_600_ms") {
        return Ok(());
    }
    let scene = Scene::start()?;
    for (feed_count, post_count, text_bytes) in [(0, 1, 10_000), (0, 100, 100), (300, 1, 100)] {
        scene.link.set_conditions(LinkProfile::Good.into());
        (0..feed_count).try_for_each(|_| scene.phone.api.create_feed("Street", false).map(drop))?;
        scene.time_reconnect()?;
        scene.phone.api.publish_batch(&scene.feed, &vec!["a".repeat(text_bytes); post_count])?;
        scene.link.set_conditions(create_conditions(50.0, 600.0));
        let (connection_count, seconds) = (scene.count_connections()?, scene.time_reconnect()?);
        println!("{post_count} posts of {text_bytes} bytes beside {feed_count} more feeds: {seconds:.1} s");
        assert!(seconds < 15.0 && scene.count_connections()? == connection_count + 1);
    }
    Ok(())
}

#[test]
fn each_session_of_two_seconds_at_250_kilobits_makes_progress() -> Result<()> {
    if rerun_test_in_namespace("links::each_session_of_two_seconds_at_250_kilobits_makes_progress") {
        return Ok(());
    }
    let scene = Scene::start()?;
    for (author, reader, expected_count) in [(&scene.phone, &scene.laptop, 1000), (&scene.laptop, &scene.phone, 2000)] {
        scene.link.set_conditions(LinkProfile::Good.into());
        scene.time_reconnect()?;
        scene.publish_posts(author, 1000)?;
        while let previous_count = scene.count_posts(reader)?
            && previous_count < expected_count
        {
            scene.link.set_conditions(create_conditions(250.0, 100.0));
            scene.phone.api.set_online(true)?;
            std::thread::sleep(Duration::from_secs(2));
            scene.link.set_conditions(LinkConditions { loss_share: 1.0, ..LinkConditions::UNLIMITED });
            scene.phone.api.set_online(false)?;
            std::thread::sleep(Duration::from_secs(2));
            println!("{previous_count} to {} posts", scene.count_posts(reader)?);
            assert!(scene.count_posts(reader)? >= expected_count.min(previous_count + 100));
        }
    }
    Ok(())
}

#[test]
fn a_daemon_and_a_command_sync_at_2500_ms_and_on_the_worst_link_with_or_without_udp() -> Result<()> {
    if rerun_test_in_namespace(
        "links::a_daemon_and_a_command_sync_at_2500_ms_and_on_the_worst_link_with_or_without_udp",
    ) {
        return Ok(());
    }
    let mut scene = Scene::start()?;
    for (daemon_link, command_link) in [
        (LinkProfile::Worst.into(), create_conditions(32.0, 2500.0)),
        (create_conditions(32.0, 2500.0), LinkProfile::Worst.into()),
    ] {
        let expected_count = scene.count_posts(&scene.phone)? + 120;
        [&scene.phone, &scene.laptop].into_iter().try_for_each(|author| scene.publish_posts(author, 50))?;
        scene.link.set_conditions(daemon_link);
        let (connection_count, seconds) = (scene.count_connections()?, scene.time_reconnect()?);
        assert_eq!(scene.count_connections()?, connection_count + 1);
        [&scene.phone, &scene.laptop].into_iter().try_for_each(|author| scene.publish_posts(author, 10))?;
        scene.phone.process.terminate()?;
        scene.link.set_conditions(command_link);
        let start_time = Instant::now();
        scene.phone.run_json(&["sync", "--no-discovery"])?;
        println!("the daemon took {seconds:.1} s, and the command {:.1?}", start_time.elapsed());
        scene.phone.start_with(&["--offline"])?;
        assert_eq!(scene.count_posts(&scene.phone)?, expected_count);
        drop_udp_and_fast_open()?;
    }
    Ok(())
}
