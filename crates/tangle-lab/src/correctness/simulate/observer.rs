//! The checks that run after every step of a machine.

use anyhow::{Context, Result, ensure};
use tangle_core::{PostId, PublicKey, TangleId, Verdict};
use tangle_device::DeviceNode;
use tangle_virtual::HostId;

use super::ledger::{Entry, Retention};
use super::world::World;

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
        let is_full = is_full || self.ledger.has_unreadable_log(host);
        if !is_full && counts == previous_counts {
            return Ok(());
        }
        let result = self.suspend_read_errors(host, |world| {
            if is_full || counts.0 != previous_counts.0 {
                let entries = world.observe_posts(host, is_full)?;
                world.record_stored_posts(host, &entries);
                world.check_read_access(host, &entries)?;
                world.record_own_posts(host, &entries, is_full);
                for workload in world.workloads.clone() {
                    (workload.after_commit)(world, host, &entries).context(workload.name)?;
                }
            }
            if !world.machines[host.0].is_relay() {
                world.record_offered_posts(host);
                world.check_saved_claims(host)?;
                world.check_current_claims(host)?;
                world.check_verdicts(host)?;
            }
            anyhow::Ok(())
        });
        result.with_context(|| self.machines[host.0].address.clone())
    }

    pub fn list_dishonest_relays(&self) -> Vec<HostId> {
        self.round.dishonest_hosts.iter().copied().filter(|host| self.machines[host.0].is_relay()).collect()
    }

    fn observe_posts(&mut self, host: HostId, is_full: bool) -> Result<Vec<Entry>> {
        let dishonest_relays = self.list_dishonest_relays();
        let machine = &mut self.machines[host.0];
        let retention = match machine.person {
            _ if machine.is_damaged => Retention::Damaged,
            Some(_) => Retention::UntilLeft,
            None if dishonest_relays.contains(&host) => Retention::Dishonest,
            None => Retention::UntilHandoff { dishonest_relays: &dishonest_relays },
        };
        let store = machine.get_store(&mut self.network);
        if machine.is_relay() {
            self.ledger.observe_bodies(host, store);
        }
        let identity = machine.person.map(|person| self.people[person].identity);
        self.ledger.observe_store(host, store, identity, retention, is_full)
    }

    /// Lists the key of the running device on `host`, and those of its apps.
    pub fn list_local_keys(&mut self, host: HostId) -> Vec<PublicKey> {
        let node = self.network.get_node::<DeviceNode>(host);
        node.list_apps().iter().map(|app| app.key).chain([node.get_key()]).collect()
    }

    fn record_own_posts(&mut self, host: HostId, entries: &[Entry], is_full: bool) {
        if self.machines[host.0].is_relay() {
            return;
        }
        let keys = self.list_local_keys(host);
        let unsaved_posts = &mut self.machines[host.0].unsaved_posts;
        if is_full {
            unsaved_posts.clear();
        }
        let own = entries.iter().filter(|(tangle, post)| post.tangle() == *tangle && keys.contains(&post.header().key));
        unsaved_posts.extend(own.map(|(tangle, post)| (*tangle, post.id())));
        unsaved_posts.retain(|(tangle, id)| self.ledger.get_ids(host, tangle).contains(id));
    }

    fn check_read_access(&mut self, host: HostId, entries: &[Entry]) -> Result<()> {
        let dishonest_relays = self.list_dishonest_relays();
        let machine = &mut self.machines[host.0];
        let Some(identity) = machine.person.map(|person| self.people[person].identity) else { return Ok(()) };
        for &(tangle, ref post) in entries.iter().filter(|(tangle, post)| post.tangle() == *tangle) {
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
        let is_saved = |(tangle, id): &(TangleId, PostId)| {
            // An injected I/O failure affects one call.
            let state = node.get_own_post_state(tangle, id).or_else(|| node.get_own_post_state(tangle, id));
            state.is_some_and(|state| state.is_saved)
        };
        let mut saved_posts = self.machines[host.0].unsaved_posts.extract_if(.., is_saved);
        saved_posts.try_for_each(|(tangle, id)| self.ledger.record_saved(host, tangle, id))?;
        let (count, expected_count) = (node.get_unsaved_count(), self.machines[host.0].unsaved_posts.len() as u64);
        ensure!(count >= expected_count, "unsaved_count is {count}, but {expected_count} own posts are not saved");
        Ok(())
    }

    /// Checks promises 3 and 4 for the posts of dishonest devices, once the store has nothing pending.
    fn check_verdicts(&mut self, host: HostId) -> Result<()> {
        let node = self.network.get_node::<DeviceNode>(host);
        let (identity, store) = (node.get_identity(), node.get_store_mut());
        let expected_verdicts = &mut self.machines[host.0].expected_verdicts;
        if expected_verdicts.is_empty() || store.get_statistics().pending_bytes > 0 {
            return Ok(());
        }
        // Held posts are deleted with their feed.
        expected_verdicts.retain(|expected| {
            let feed = expected.post.tangle();
            store.contains_tangle(&feed) || !self.ledger.may_delete_feed(host, identity, feed)
        });
        for expected in expected_verdicts.iter_mut() {
            let Ok(verdict) =
                store.read_uncommitted_graph(&expected.post.tangle(), |graph| graph.get_verdict(&expected.post.id()))
            else {
                continue;
            };
            // `resubmit_refused_posts` repeats this submission after healing, and the verdict is due then.
            if matches!(verdict, None | Some(Verdict::Held)) && expected.needs_resubmission(store) {
                continue;
            }
            let is_correct = match verdict {
                None => false,
                Some(Verdict::Held) => expected.may_be_held,
                Some(Verdict::Valid) => expected.is_valid,
                Some(Verdict::Rejected(_)) => !expected.is_valid,
            };
            ensure!(
                is_correct,
                "promise 3: post {} has the verdict {verdict:?}; by the rules, is_valid is {}",
                expected.post.id(),
                expected.is_valid
            );
            expected.is_durable = true;
            expected.may_be_held &= verdict == Some(Verdict::Held);
        }
        expected_verdicts.retain(|expected| expected.may_be_held || !expected.is_durable);
        Ok(())
    }
}
