//! Feeds stay identical and posts stay safe: live, offline, on a new device, and through crashes.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::json;
use tangle_harness::{ApiClient, Post, Result};

use crate::support::{CONVERGENCE_TIMEOUT, FeedFixture, collect_ids, create_harness};

fn check_timelines_converge(relay_count: usize) -> Result<()> {
    let fixture = FeedFixture::start(relay_count)?;
    let FeedFixture { harness, phone, member_phone, feed, .. } = &fixture;
    let devices = fixture.list_devices();
    let mut expected_ids = BTreeSet::new();

    let events = member_phone.api.open_events(None)?;
    for device in devices {
        let post = device.api.publish_saved(feed, &format!("live from {}", device.name))?;
        let shown = loop {
            let event = events.receive_event(CONVERGENCE_TIMEOUT)?.expect("a live post arrives");
            if let Some(shown) = event.parse_post()? {
                break shown;
            }
        };
        assert!(shown.is_shown_like(&post), "{shown:?} differs from {post:?}");
        expected_ids.insert(post.id);
    }

    for device in devices {
        device.api.set_online(false)?;
    }
    for device in devices {
        let texts: Vec<_> = (0..400).map(|index| format!("offline {index} from {}", device.name)).collect();
        expected_ids.extend(device.api.publish_batch(feed, &texts)?);
        assert!(device.api.get_status()?.unsaved_count >= 400);
    }
    assert!(member_phone.api.get_feed(feed)?.post_count <= 403, "an offline device receives nothing");
    for device in devices {
        device.api.set_online(true)?;
    }
    let timeline = fixture.wait_until_converged()?;
    assert_eq!((collect_ids(&timeline), timeline.len()), (expected_ids, 1203));

    let tablet = harness.link_device("tablet", member_phone, "standard")?;
    assert_eq!(harness.wait_until_converged(feed, &[phone, &tablet], CONVERGENCE_TIMEOUT)?.len(), 1203);
    fixture.wait_until_saved()
}

#[test]
fn timelines_converge_through_3_relays() -> Result<()> {
    check_timelines_converge(3)
}

#[test]
fn timelines_converge_through_8_relays() -> Result<()> {
    check_timelines_converge(8)
}

/// The three copies are the author's device and the only two relays that have ever run.
#[derive(Clone, Copy, PartialEq)]
enum Holder {
    Device,
    Relay(usize),
}

fn check_saved_post_survives(survivor: Holder) -> Result<()> {
    let harness = create_harness()?;
    let mut network = harness.create_network(3)?;
    network.relays[0].start()?;
    let mut author = harness.start_person("Wu Lin", Some(&network))?;
    let mut follower = harness.create_device("follower");
    follower.init_identity("Zhao Min", Some(&network))?;
    let contact = follower.run_json(&["contact", "--offline"])?;
    let feed = author.api.create_feed("Garden", false)?;
    author.api.grant_role(&feed, &[contact["contact"].as_str().unwrap()], "reader")?;
    let post = author.api.publish(&feed, "irreplaceable")?;

    harness.wait_until("one relay has the post", CONVERGENCE_TIMEOUT, || {
        Ok(author.api.get_post(&post.id)?["receipt_count"] == 1)
    })?;
    // A second receipt from the restarted relay must not count.
    network.relays[0].start()?;
    harness.wait_until("the author is current", CONVERGENCE_TIMEOUT, || {
        Ok(author.api.get_status()?.extra["is_connected"] == true)
    })?;
    std::thread::sleep(Duration::from_secs(2));
    let state = author.api.get_post(&post.id)?;
    assert_eq!((&state["receipt_count"], &state["is_saved"]), (&json!(1), &json!(false)));
    assert!(author.api.get_status()?.unsaved_count > 0);

    network.relays[1].start()?;
    harness.wait_until("the post is saved", CONVERGENCE_TIMEOUT, || author.api.is_saved(&post.id))?;

    // Everything stops before anything is wiped, so that no repair runs in between.
    author.process.kill();
    network.relays.iter_mut().for_each(|relay| relay.process.kill());
    for index in (0..2).filter(|index| survivor != Holder::Relay(*index)) {
        network.relays[index].wipe()?;
    }
    network.start_relays()?;
    if survivor == Holder::Device {
        author.start()?;
    } else {
        author.wipe()?;
    }

    follower.start()?;
    follower.api.follow_feed(&feed)?;
    let timeline = harness.wait_for_value("the follower shows a post", CONVERGENCE_TIMEOUT, || {
        Ok(Some(follower.api.list_posts(&feed)?).filter(|posts| !posts.is_empty()))
    })?;
    assert!(matches!(&timeline[..], [shown] if shown.is_shown_like(&post)), "{timeline:?}");
    Ok(())
}

#[test]
fn saved_post_survives_on_the_device_alone() -> Result<()> {
    check_saved_post_survives(Holder::Device)
}

#[test]
fn saved_post_survives_on_the_first_relay_alone() -> Result<()> {
    check_saved_post_survives(Holder::Relay(0))
}

#[test]
fn saved_post_survives_on_the_second_relay_alone() -> Result<()> {
    check_saved_post_survives(Holder::Relay(1))
}

/// Publishes until `deadline` or until the daemon dies, and returns the posts that it accepted.
fn publish_until(api: &ApiClient, feed: &str, deadline: std::time::Instant) -> Vec<Post> {
    let mut posts = Vec::new();
    while std::time::Instant::now() < deadline {
        match api.publish(feed, &format!("post {}", posts.len())) {
            Ok(post) => posts.push(post),
            Err(tangle_harness::Error::Transport { .. }) => break,
            Err(error) => panic!("{error}"),
        }
        std::thread::sleep(Duration::from_millis(1));
    }
    posts
}

#[test]
fn sigkill_at_random_moments_loses_no_accepted_post() -> Result<()> {
    const ROUND_COUNT: usize = 18;
    const ROUND_DURATION: Duration = Duration::from_millis(300);
    let seed = std::env::var("TANGLE_TEST_SEED").map_or_else(|_| rand::random(), |seed| seed.parse().unwrap());
    println!("TANGLE_TEST_SEED={seed}");
    let mut rng = StdRng::seed_from_u64(seed);
    let mut fixture = FeedFixture::start(3)?;
    let mut accepted_ids = BTreeSet::new();
    for round in 0..ROUND_COUNT {
        let deadline = std::time::Instant::now() + ROUND_DURATION;
        let spawn_writer = |api: ApiClient| {
            let feed = fixture.feed.clone();
            std::thread::spawn(move || publish_until(&api, &feed, deadline))
        };
        let writers = fixture.list_devices().map(|device| spawn_writer(device.api.clone()));
        std::thread::sleep(ROUND_DURATION.mul_f64(rng.random()));
        // Each start begins with SIGKILL.
        match round % 6 {
            0 => fixture.phone.start()?,
            2 => fixture.laptop.start()?,
            4 => fixture.member_phone.start()?,
            victim => fixture.network.relays[victim / 2].start()?,
        };
        for writer in writers {
            accepted_ids.extend(collect_ids(&writer.join().unwrap()));
        }
    }
    let shown_ids = collect_ids(&fixture.wait_until_converged()?);
    assert!(accepted_ids.len() >= ROUND_COUNT);
    assert_eq!(accepted_ids.difference(&shown_ids).count(), 0, "accepted posts are lost");
    // Each killed daemon may have stored one post whose response it never sent.
    assert!(shown_ids.len() <= accepted_ids.len() + ROUND_COUNT / 2);
    fixture.wait_until_saved()
}
