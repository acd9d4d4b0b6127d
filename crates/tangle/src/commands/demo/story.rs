//! The steps of the demo. They use only the public commands and HTTP API.

use std::time::{Duration, Instant};

use anyhow::ensure;
use serde::Serialize;
use tangle_harness::{Device, Harness, Network, Post};

use crate::output::format::shorten_id;
use crate::output::{Output, escape_line};

/// The promised time to converge.
const TIMEOUT: Duration = Duration::from_secs(10);
const RELAY_COUNT: usize = 3;

#[derive(Default, Serialize)]
pub struct Report {
    pub checks: Vec<Check>,
    pub digest: String,
    pub posts: Vec<Post>,
}

#[derive(Serialize)]
pub struct Check {
    description: String,
    /// Since the start of the step.
    elapsed_ms: u128,
}

struct Narrator {
    output: Output,
    report: Report,
    step_count: usize,
    step_started_at: Instant,
}

struct Story {
    narrator: Narrator,
    harness: Harness,
    network: Network,
    phone: Device,
    laptop: Device,
    member_phone: Device,
    feed: String,
    /// The IDs of all posts that a device accepted.
    post_ids: Vec<String>,
}

pub fn run_story(harness: Harness, output: Output) -> anyhow::Result<Report> {
    let narrator = Narrator { output, report: Report::default(), step_count: 0, step_started_at: Instant::now() };
    let mut story = Story::start(harness, narrator)?;
    story.grant_member()?;
    story.post_offline()?;
    story.kill_relay()?;
    story.revoke_laptop()?;
    story.compare_timelines()?;
    Ok(story.narrator.report)
}

impl Narrator {
    fn begin_step(&mut self, title: &str) -> anyhow::Result<()> {
        self.step_count += 1;
        self.step_started_at = Instant::now();
        self.output
            .print_text(&format!("\n{}", self.output.palette.paint_strong(format!("{}. {title}", self.step_count))))
    }

    fn print_line(&self, text: &str) -> anyhow::Result<()> {
        self.output.print_text(&format!("   {text}"))
    }

    /// Records a condition that the caller has just checked.
    fn record_check(&mut self, description: &str) -> anyhow::Result<()> {
        let (elapsed_ms, palette) = (self.step_started_at.elapsed().as_millis(), self.output.palette);
        self.report.checks.push(Check { description: description.to_owned(), elapsed_ms });
        self.print_line(&format!(
            "{} {description} {}",
            palette.paint_success("✓"),
            palette.paint_dim(format!("({elapsed_ms} ms)"))
        ))
    }

    fn check(&mut self, description: &str, holds: bool) -> anyhow::Result<()> {
        ensure!(holds, "this check failed: {description}");
        self.record_check(description)
    }

    fn wait_until(
        &mut self,
        harness: &Harness,
        description: &str,
        check: impl FnMut() -> tangle_harness::Result<bool>,
    ) -> anyhow::Result<()> {
        harness.wait_until(description, TIMEOUT, check)?;
        self.record_check(description)
    }

    fn publish(&self, device: &Device, feed: &str, text: &str) -> anyhow::Result<String> {
        self.print_line(&format!("{}: \"{text}\"", device.name))?;
        Ok(device.api.publish(feed, text)?.id)
    }
}

fn shows_post(device: &Device, feed: &str, id: &str) -> tangle_harness::Result<bool> {
    Ok(device.api.list_posts(feed)?.iter().any(|post| post.id == id))
}

impl Story {
    fn start(harness: Harness, mut narrator: Narrator) -> anyhow::Result<Self> {
        narrator.begin_step("Three relays start, each a process with its own disk")?;
        let network = harness.start_network(RELAY_COUNT)?;
        for relay in &network.relays {
            narrator.print_line(&format!(
                "relay at {}, process {}",
                relay.address,
                relay.process.get_pid().unwrap_or(0)
            ))?;
        }

        narrator.begin_step("Wu Lin creates an identity on her phone, and the feed \"Garden\"")?;
        let phone = start_person(&harness, "Wu Lin", "Wu Lin's phone", &network)?;
        let feed = phone.api.create_feed("Garden", false)?;
        let id = narrator.publish(&phone, &feed, "The garden opens on Saturday. 周六开园！")?;
        narrator
            .wait_until(&harness, "the post is saved: two relays have signed receipts", || phone.api.is_saved(&id))?;

        narrator.begin_step("She pairs her laptop with one code")?;
        let laptop = harness.link_device("Wu Lin's laptop", &phone, "standard")?;
        narrator
            .wait_until(&harness, "the laptop has her feeds and their history", || shows_post(&laptop, &feed, &id))?;

        narrator.begin_step("She lets her neighbour Zhao Min write in the feed")?;
        let member_phone = start_person(&harness, "Zhao Min", "Zhao Min's phone", &network)?;
        Ok(Self { narrator, harness, network, phone, laptop, member_phone, feed, post_ids: vec![id] })
    }

    fn grant_member(&mut self) -> anyhow::Result<()> {
        let Self { narrator, harness, phone, laptop, member_phone, feed, post_ids, .. } = self;
        member_phone.api.follow_feed(feed)?;
        let refusal = member_phone.api.publish(feed, "Can I post yet?").err().and_then(|error| error.get_status());
        narrator.check("before the grant, Zhao Min cannot post", matches!(refusal, Some(403 | 404)))?;
        phone.api.add_member(feed, &member_phone.api, "writer")?;
        narrator.wait_until(harness, "after it, he is a writer", || {
            Ok(member_phone.api.get_feed(feed)?.role.as_deref() == Some("writer"))
        })?;
        let id = narrator.publish(member_phone, feed, "I will bring tomato seedlings 🍅")?;
        narrator.wait_until(harness, "both of Wu Lin's devices show his post", || {
            Ok(shows_post(phone, feed, &id)? && shows_post(laptop, feed, &id)?)
        })?;
        post_ids.push(id);
        Ok(())
    }

    fn post_offline(&mut self) -> anyhow::Result<()> {
        let Self { narrator, laptop, member_phone, feed, post_ids, .. } = self;
        narrator.begin_step("The laptop and Zhao Min lose their connections, and both keep posting")?;
        laptop.api.set_online(false)?;
        member_phone.api.set_online(false)?;
        let laptop_post = narrator.publish(laptop, feed, "Draft plan: beans along the south fence")?;
        let member_post = narrator.publish(member_phone, feed, "The shed key is with me")?;
        let is_any_saved = laptop.api.is_saved(&laptop_post)? || member_phone.api.is_saved(&member_post)?;
        narrator.check("each post is on its device only, and is not called saved", !is_any_saved)?;
        post_ids.extend([laptop_post, member_post]);
        Ok(())
    }

    fn kill_relay(&mut self) -> anyhow::Result<()> {
        let Self { narrator, harness, network, phone, laptop, member_phone, feed, post_ids } = self;
        narrator.begin_step("A relay is killed with SIGKILL, and the two devices come back")?;
        network.relays[0].process.kill();
        post_ids.push(narrator.publish(phone, feed, "Who has the shed key?")?);
        laptop.api.set_online(true)?;
        member_phone.api.set_online(true)?;
        let devices = [&*phone, laptop, member_phone];
        narrator.wait_until(harness, "the other two relays save every post", || {
            devices
                .iter()
                .try_fold(true, |are_saved, device| Ok(are_saved && device.api.get_status()?.unsaved_count == 0))
        })?;
        let timeline = harness.wait_until_converged(feed, &devices, TIMEOUT)?;
        narrator.check("all three devices show the same 5 posts in the same order", timeline.len() == post_ids.len())
    }

    fn revoke_laptop(&mut self) -> anyhow::Result<()> {
        let Self { narrator, harness, phone, laptop, member_phone, feed, post_ids, .. } = self;
        narrator.begin_step("The laptop is stolen, and Wu Lin revokes it from her phone")?;
        phone.api.revoke_device(&laptop.account.key)?;
        narrator
            .wait_until(harness, "the laptop learns that it is revoked", || Ok(laptop.api.get_status()?.is_revoked))?;
        let refusal = laptop.api.publish(feed, "Send money").err().and_then(|error| error.get_status());
        narrator.check("it can no longer post", refusal == Some(403))?;
        let id = narrator.publish(phone, feed, "My laptop was stolen. I have revoked it.")?;
        narrator.wait_until(harness, "Zhao Min gets her next post", || shows_post(member_phone, feed, &id))?;
        narrator.check("the laptop does not", !shows_post(laptop, feed, &id)?)?;
        post_ids.push(id);
        Ok(())
    }

    fn compare_timelines(&mut self) -> anyhow::Result<()> {
        let Self { narrator, harness, network, phone, member_phone, feed, post_ids, .. } = self;
        narrator.begin_step("The relay restarts, and Wu Lin pairs a new laptop")?;
        network.relays[0].start()?;
        let new_laptop = harness.link_device("Wu Lin's new laptop", phone, "standard")?;
        let timeline = harness.wait_until_converged(feed, &[phone, member_phone, &new_laptop], TIMEOUT)?;
        let digest = phone.api.get_feed(feed)?.digest;
        narrator.record_check(&format!("all timelines are equal, with the digest {}", shorten_id(&digest)))?;
        let is_complete = timeline.len() == post_ids.len() && timeline.iter().all(|post| post_ids.contains(&post.id));
        narrator.check("they hold every accepted post, and nothing else", is_complete)?;
        narrator.output.print_text("")?;
        for post in &timeline {
            let author = post.extra.get("author_name").and_then(|name| name.as_str()).unwrap_or_default();
            narrator.print_line(&escape_line(&format!("{author:9} {}", post.text.as_deref().unwrap_or_default())))?;
        }
        (narrator.report.digest, narrator.report.posts) = (digest, timeline);
        Ok(())
    }
}

fn start_person(harness: &Harness, name: &str, device_name: &str, network: &Network) -> anyhow::Result<Device> {
    let mut device = harness.create_device(device_name);
    device.init_identity(name, Some(network))?;
    device.start()?;
    Ok(device)
}
