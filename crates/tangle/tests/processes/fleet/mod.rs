//! A fleet of relays that fail, heal, change and protect themselves. `tangle-lab bench fleet` times the same faults.

mod currentness;
mod failover;
mod guide;
mod limits;
mod operation;
mod operator;
mod process;
mod provisional;
mod reading;
mod repair;
mod roster;
mod upgrade;

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tangle_harness::{Device, Fleet, Result};

use crate::modified_client::connection::Endpoint;
use crate::support::{CONVERGENCE_TIMEOUT, collect_ids, create_harness};

/// Bounds the waits for which the product promises no time.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(40);

/// A running fleet with two people, who both write in `feed`.
struct Scenario {
    fleet: Fleet,
    owner: Device,
    member: Device,
    feed: String,
}

impl Scenario {
    fn start(relay_count: usize) -> Result<Self> {
        Self::start_on(create_harness()?.create_fleet(relay_count)?)
    }

    fn start_proxied(relay_count: usize) -> Result<Self> {
        Self::start_on(create_harness()?.create_proxied_fleet(relay_count)?)
    }

    /// Starts three relays that have `settings` in their configuration.
    fn start_configured(settings: &str) -> Result<Self> {
        let fleet = create_harness()?.create_fleet(3)?;
        fleet.network.relays.iter().try_for_each(|relay| relay.configure(settings))?;
        Self::start_on(fleet)
    }

    fn start_on(mut fleet: Fleet) -> Result<Self> {
        fleet.network.start_relays()?;
        fleet.wait_until_replicated(REPAIR_TIMEOUT)?;
        let owner = fleet.harness.start_person("Wu Lin", Some(&fleet.network))?;
        let member = fleet.harness.start_person("Zhao Min", Some(&fleet.network))?;
        let feed = owner.api.create_feed("Garden", false)?;
        owner.api.add_member(&feed, &member.api, "writer")?;
        let scenario = Self { fleet, owner, member, feed };
        scenario.wait_until_converged()?;
        scenario.wait_until_saved()?;
        Ok(scenario)
    }

    fn wait_until(&self, description: &str, check: impl FnMut() -> Result<bool>) -> Result<()> {
        self.fleet.harness.wait_until(description, REPAIR_TIMEOUT, check)
    }

    fn wait_until_saved(&self) -> Result<()> {
        self.fleet.harness.wait_until_saved(&self.owner, CONVERGENCE_TIMEOUT)?;
        self.fleet.harness.wait_until_saved(&self.member, CONVERGENCE_TIMEOUT)
    }

    /// Waits until both people have one timeline, and returns its IDs.
    fn wait_until_converged(&self) -> Result<BTreeSet<String>> {
        let devices = [&self.owner, &self.member];
        Ok(collect_ids(&self.fleet.harness.wait_until_converged(&self.feed, &devices, CONVERGENCE_TIMEOUT)?))
    }

    /// Has both people publish, and waits until the posts are saved and shown to both.
    fn exchange_posts(&self) -> Result<()> {
        let ids = [self.owner.api.publish(&self.feed, "ping")?.id, self.member.api.publish(&self.feed, "pong")?.id];
        self.wait_until_saved()?;
        assert!(self.wait_until_converged()?.is_superset(&ids.into()));
        Ok(())
    }

    /// Creates public feeds with `post_count` saved posts each, which any new follower can read back.
    fn create_public_feeds(&self, feed_count: usize, post_count: usize) -> Result<Vec<(String, BTreeSet<String>)>> {
        let create_feed = |index| {
            let feed = self.owner.api.create_feed(&format!("Feed {index}"), true)?;
            let ids = self.owner.api.publish_batch(&feed, &vec!["a post that the relays must keep"; post_count])?;
            Ok((feed, ids.into_iter().collect()))
        };
        let feeds = (0..feed_count).map(create_feed).collect::<Result<_>>()?;
        self.wait_until_saved()?;
        Ok(feeds)
    }

    /// Kills the devices, so that only relays have the posts.
    fn stop_devices(&mut self) {
        self.owner.process.kill();
        self.member.process.kill();
    }

    /// Checks that a new follower gets exactly the expected posts of each feed from the relays.
    fn assert_readable(&self, feeds: &[(String, BTreeSet<String>)]) -> Result<Device> {
        let follower = self.fleet.harness.start_person("Li Na", Some(&self.fleet.network))?;
        feeds.iter().try_for_each(|(feed, _)| follower.api.follow_feed(feed))?;
        for (feed, expected) in feeds {
            self.wait_until("a new follower has every post", || {
                Ok(collect_ids(&follower.api.list_posts(feed)?) == *expected)
            })?;
        }
        Ok(follower)
    }

    /// Returns the sum of a metric over all running relays.
    fn sum_metric(&self, name: &str) -> Result<u64> {
        let relays = self.fleet.network.relays.iter().filter(|relay| relay.process.get_pid().is_some());
        relays.map(|relay| relay.read_metric(name)).sum()
    }

    fn get_endpoint(&self, relay_index: usize) -> Endpoint {
        Endpoint { address: self.fleet.network.relays[relay_index].address.clone(), token: None }
    }

    /// Runs `action` while the owner publishes to all `feeds` without a break. Each publish must be saved, and is added
    /// to its feed's IDs.
    fn run_under_load(
        &mut self,
        feeds: &mut [(String, BTreeSet<String>)],
        action: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        struct StopOnDrop<'a>(&'a AtomicBool);
        impl Drop for StopOnDrop<'_> {
            fn drop(&mut self) {
                self.0.store(true, Ordering::Relaxed);
            }
        }
        let (api, is_stopped) = (self.owner.api.clone(), AtomicBool::new(false));
        std::thread::scope(|scope| {
            let publisher = scope.spawn(|| -> Result<()> {
                while !is_stopped.load(Ordering::Relaxed) {
                    for (feed, ids) in feeds.iter_mut() {
                        ids.insert(api.publish_saved(feed, "published during the change")?.id);
                        std::thread::sleep(Duration::from_millis(5));
                    }
                }
                Ok(())
            });
            let stopper = StopOnDrop(&is_stopped);
            action(self)?;
            drop(stopper);
            publisher.join().unwrap()
        })
    }
}
