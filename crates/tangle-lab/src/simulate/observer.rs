//! The checks that run after every step of a machine.

use anyhow::{Context, Result, bail, ensure};
use tangle_core::{TangleId, Verdict};
use tangle_device::DeviceNode;
use tangle_relay::RelayNode;
use tangle_virtual::HostId;

use super::ledger::Retention;
use super::machine::Machine;
use super::world::World;
use crate::reference::History;

impl World {
    /// Checks what changed on `host`, or with `is_full` everything that it stores.
    pub fn observe_machine(&mut self, host: HostId, is_full: bool) -> Result<()> {
        let machine = &mut self.machines[host.0];
        if !machine.is_running(&self.network) {
            return Ok(());
        }
        let change_count =
            if machine.is_relay() { 0 } else { self.network.get_node::<DeviceNode>(host).get_change_count() };
        let counts = (machine.get_store(&mut self.network).get_statistics().commit_count, change_count);
        let previous_counts = std::mem::replace(&mut machine.observed_counts, counts);
        if !is_full && counts == previous_counts {
            return Ok(());
        }
        let result = (|| {
            if is_full || counts.0 != previous_counts.0 {
                self.observe_posts(host, is_full)?;
            }
            if !self.machines[host.0].is_relay() {
                self.check_saved_claims(host)?;
                self.check_current_claims(host)?;
                self.check_verdicts(host)?;
            }
            anyhow::Ok(())
        })();
        result.with_context(|| self.machines[host.0].address.clone())
    }

    pub fn list_dishonest_relays(&self) -> Vec<HostId> {
        self.round.dishonest_hosts.iter().copied().filter(|host| self.machines[host.0].is_relay()).collect()
    }

    fn observe_posts(&mut self, host: HostId, is_full: bool) -> Result<()> {
        let dishonest_relays = self.list_dishonest_relays();
        let machine = &mut self.machines[host.0];
        let retention = match machine.is_relay() {
            false => Retention::Forever,
            true if machine.is_damaged => Retention::Damaged,
            true if dishonest_relays.contains(&host) => Retention::Dishonest,
            true => Retention::UntilHandoff { dishonest_relays: &dishonest_relays },
        };
        let store = machine.get_store(&mut self.network);
        let entries = self.ledger.observe_store(host, store, machine.is_relay(), retention, is_full)?;
        let (Some(person), Some(key)) = (machine.person, &machine.secret_key) else { return Ok(()) };
        let identity = self.people[person].identity;
        if is_full {
            machine.unsaved_posts.clear();
        }
        for (tangle, post) in entries.into_iter().filter(|(tangle, post)| post.tangle() == *tangle) {
            if post.header().key == key.public_key() {
                machine.unsaved_posts.push((tangle, post.id()));
            }
            let may_read =
                !self.feeds.contains(&(tangle, false)) || self.ledger.model.was_ever_granted(tangle, identity);
            if !may_read && !dishonest_relays.is_empty() {
                machine.leaked_feeds.insert(tangle);
                self.exposed_posts.insert(post.id());
            }
            ensure!(
                may_read || (machine.leaked_feeds.contains(&tangle) && self.exposed_posts.contains(&post.id())),
                "a person who never had a role received post {} of a members-only feed",
                post.id()
            );
        }
        Ok(())
    }

    fn check_saved_claims(&mut self, host: HostId) -> Result<()> {
        let node = self.network.get_node::<DeviceNode>(host);
        let is_saved = |(tangle, id): &mut _| node.get_own_post_state(tangle, id).is_some_and(|state| state.is_saved);
        let mut saved_posts = self.machines[host.0].unsaved_posts.extract_if(.., is_saved);
        saved_posts.try_for_each(|(tangle, id)| self.ledger.record_saved(host, tangle, id))
    }

    /// Tells whether the round has a fault against which the rule of currentness does not protect.
    fn may_mislead_relays(&self) -> bool {
        // The rule needs two homes that kept their disks, so one stale disk misleads only with a second loss.
        (self.round.has_stale_relay_disk && self.round.loss_count > 1) || !self.list_dishonest_relays().is_empty()
    }

    /// Asks a relay about every tangle, as a new device would. Those that it calls current must have what all of their
    /// homes had before this round's faults.
    pub fn probe_relay(&mut self) -> Result<()> {
        let Some(host) = self.choose_host(Machine::is_awake_relay).filter(|_| !self.may_mislead_relays()) else {
            return Ok(());
        };
        self.record_action("probe_relay", host, ());
        self.network.request_flush(host);
        for (tangle, settled) in &self.round.settled_posts {
            let is_current = self.network.get_node::<RelayNode>(host).is_current(tangle);
            let missing_count = settled.difference(self.ledger.get_ids(host, tangle)).count();
            ensure!(
                !is_current || missing_count == 0,
                "{} calls tangle {tangle} current, but lacks {missing_count} posts that all homes had",
                self.machines[host.0].address
            );
        }
        Ok(())
    }

    /// A device that calls a feed current must have what all of its homes had before this round's faults.
    fn check_current_claims(&mut self, host: HostId) -> Result<()> {
        if self.may_mislead_relays() || self.machines[host.0].is_dishonest_device {
            return Ok(());
        }
        let mut wrong_claims = Vec::new();
        for (feed, settled) in &self.round.settled_posts {
            let ids = self.ledger.get_ids(host, feed);
            if !self.network.get_node::<DeviceNode>(host).is_tangle_current(feed) || settled.is_subset(ids) {
                continue;
            }
            // Access that any post has ever cancelled may be the reason.
            let all_posts: History = self.ledger.model.iterate_valid_posts().map(|post| post.id()).collect();
            let settled_posts: History = self.round.settled_posts.values().flatten().copied().collect();
            let revocations = self.ledger.model.iterate_valid_posts().filter(|post| post.kind().is_revocation());
            let history = settled_posts.into_iter().chain(revocations.map(|post| post.id())).collect();
            if self.can_read(host, *feed, &all_posts, &history) {
                wrong_claims.push((*feed, settled.difference(ids).count()));
            }
        }
        for (feed, missing_count) in wrong_claims {
            // The model learns of a revocation once it is on some disk, and a relay ends the reading before that. The
            // claim is judged again at the device's next step.
            let identity = self.machines[host.0].person.map(|person| self.people[person].identity);
            if identity.into_iter().chain([feed]).any(|tangle| self.has_uncommitted_revocation(&tangle)) {
                *self.outcome.counts.entry("deferred_claims").or_default() += 1;
                self.machines[host.0].observed_counts.1 = u64::MAX;
            } else {
                bail!("tangle {feed} is called current, but lacks {missing_count} posts that all homes had");
            }
        }
        Ok(())
    }

    fn has_uncommitted_revocation(&mut self, tangle: &TangleId) -> bool {
        self.list_hosts(|machine, network| machine.is_relay() && machine.is_running(network)).into_iter().any(|host| {
            let store = self.machines[host.0].get_store(&mut self.network);
            let durable_count = store.get_durable_count(tangle);
            store.get_loaded_graph(tangle).is_some_and(|graph| {
                graph.iterate_control_posts(durable_count..graph.len()).any(|post| post.kind().is_revocation())
            })
        })
    }

    /// Checks promises 3 and 4 for the posts of dishonest devices, once the store has nothing pending.
    fn check_verdicts(&mut self, host: HostId) -> Result<()> {
        let store = self.network.get_node::<DeviceNode>(host).get_store_mut();
        let expected_verdicts = &mut self.machines[host.0].expected_verdicts;
        if expected_verdicts.is_empty() || store.get_statistics().pending_bytes > 0 {
            return Ok(());
        }
        for expected in expected_verdicts.iter_mut() {
            let Ok(graph) = store.get_graph(&expected.tangle) else { continue };
            let verdict = graph.and_then(|graph| graph.get_verdict(&expected.id));
            let is_correct = match verdict {
                None => false,
                Some(Verdict::Held) => expected.may_be_held,
                Some(Verdict::Valid) => expected.is_valid,
                Some(Verdict::Rejected(_)) => !expected.is_valid,
            };
            ensure!(
                is_correct,
                "promise 3: post {} has the verdict {verdict:?}; by the rules, is_valid is {}",
                expected.id,
                expected.is_valid
            );
            expected.is_durable = true;
            expected.may_be_held &= verdict == Some(Verdict::Held);
        }
        expected_verdicts.retain(|expected| expected.may_be_held || !expected.is_durable);
        Ok(())
    }
}
