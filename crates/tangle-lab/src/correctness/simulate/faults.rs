//! The faults of networks, machines, disks and clocks, and the healing at the end of a round.

use std::time::Duration;

use anyhow::Result;
use rand::Rng;
use rand::seq::IndexedRandom;
use tangle_device::DeviceNode;
use tangle_store::MemoryDisk;
use tangle_virtual::{HostId, Stop};

use super::actions::Weighted;
use super::damage::Damage;
use super::machine::Machine;
use super::world::World;

/// Promise 1 covers the loss of two of a saved post's three copies.
const MAX_LOSSES_PER_ROUND: usize = 2;
pub const DAY: Duration = Duration::from_secs(24 * 3600);

const FAULTS: [Weighted; 23] = [
    (8, World::partition_network),
    (6, World::cut_one_way),
    (4, World::delay_host),
    (8, World::heal_network),
    (12, World::crash_machine),
    (1, World::cut_all_power),
    (12, World::restart_machine),
    (5, World::toggle_pause),
    (6, World::wipe_disk),
    (5, World::roll_back_disk),
    (2, World::damage_disk),
    (2, World::fill_disk),
    (3, World::fail_disk_call),
    (3, World::skew_clock),
    (1, World::skip_weeks),
    (2, World::add_relay),
    (2, World::drain_relay),
    (2, World::set_relay_weight),
    (1, World::replace_operator_key),
    (1, World::replace_stopped_relays),
    (3, World::make_relay_dishonest),
    (3, World::make_device_dishonest),
    (2, World::prolong_faults),
];

impl World {
    pub fn inject_fault(&mut self) -> Result<()> {
        let added = self.workloads.iter().flat_map(|workload| workload.faults);
        self.perform_weighted(&FAULTS.iter().chain(added).copied().collect::<Vec<_>>())
    }

    /// Ends every fault. Only a node that was dishonest is restarted, so peers must recover by themselves.
    pub fn heal_faults(&mut self) -> Result<()> {
        self.heal_network()?;
        for host in self.list_hosts(|_, _| true) {
            self.machines[host.0].repair_disk();
            self.network.set_disk_delay(host, Duration::ZERO);
            self.network.set_duty_cycle(host, None);
            self.network.set_work_cost(host, None);
            self.network.set_paused(host, false);
            if self.round.dishonest_hosts.contains(&host) {
                self.stop_machine(host, Stop::Kill);
            }
            if !self.network.is_running(host) {
                self.start_machine(host)?;
            }
            if self.machines[host.0].is_awake_device(&self.network)
                && !self.network.get_node::<DeviceNode>(host).get_status().is_online
            {
                self.set_online(host, true);
            }
        }
        self.resubmit_refused_posts();
        // The only relay with the newest roster may have lost it.
        self.announce_roster()
    }

    fn partition_network(&mut self) -> Result<()> {
        let mut side = self.list_hosts(|_, _| true);
        let probability = self.rng.random_range(0.15..0.5);
        side.retain(|_| self.rng.random_bool(probability));
        if let Some(&first) = side.first() {
            self.record_action("partition", first, &side);
            self.network.partition_hosts(&side);
        }
        Ok(())
    }

    /// Cuts one direction between a machine and some or all of the others.
    fn cut_one_way(&mut self) -> Result<()> {
        let Some(host) = self.choose_host(Machine::is_running) else { return Ok(()) };
        let (is_outbound, probability) = (self.rng.random::<bool>(), if self.rng.random() { 1.0 } else { 0.3 });
        let mut peers = self.list_hosts(|machine, _| machine.host != host);
        peers.retain(|_| self.rng.random_bool(probability));
        self.record_action("one_way_cut", host, (is_outbound, &peers));
        self.network.cut_links(peers.into_iter().map(|peer| if is_outbound { (host, peer) } else { (peer, host) }));
        Ok(())
    }

    fn delay_host(&mut self) -> Result<()> {
        let Some(host) = self.choose_host(Machine::is_running) else { return Ok(()) };
        let delay = Duration::from_millis(self.rng.random_range(50..700));
        self.record_action("delay", host, delay);
        self.network.set_extra_delay(host, delay);
        Ok(())
    }

    fn heal_network(&mut self) -> Result<()> {
        self.record_action("heal_network", HostId(0), ());
        self.network.heal_links();
        Ok(())
    }

    fn crash_machine(&mut self) -> Result<()> {
        let Some(host) = self.choose_host(Machine::is_running) else { return Ok(()) };
        let stop = if self.rng.random_ratio(1, 3) { Stop::Kill } else { Stop::PowerLoss };
        self.record_action("crash", host, stop);
        self.stop_machine(host, stop);
        self.restart_sometimes(host)
    }

    pub fn restart_sometimes(&mut self, host: HostId) -> Result<()> {
        if self.rng.random() {
            self.record_action("restart", host, ());
            self.start_machine(host)?;
        }
        Ok(())
    }

    /// Kills all running relays, and starts them again.
    pub fn restart_relays(&mut self) -> Result<()> {
        self.record_action("restart_all_relays", HostId(0), ());
        let hosts = self.list_hosts(Machine::is_awake_relay);
        hosts.iter().for_each(|host| self.stop_machine(*host, Stop::Kill));
        hosts.into_iter().try_for_each(|host| self.start_machine(host))?;
        // The only relay with the newest roster may not have committed it.
        self.announce_roster()
    }

    fn cut_all_power(&mut self) -> Result<()> {
        self.record_action("power_loss_everywhere", HostId(0), ());
        let hosts = self.list_hosts(Machine::is_running);
        hosts.iter().for_each(|host| self.stop_machine(*host, Stop::PowerLoss));
        hosts.into_iter().try_for_each(|host| self.restart_sometimes(host))
    }

    fn restart_machine(&mut self) -> Result<()> {
        let stopped = self.choose_host(|machine, network| machine.secret_key.is_some() && !machine.is_running(network));
        let Some(host) = stopped else { return Ok(()) };
        self.record_action("restart", host, ());
        self.start_machine(host)
    }

    fn toggle_pause(&mut self) -> Result<()> {
        let paused = self.choose_host(|machine, network| network.is_paused(machine.host));
        let Some(host) = paused.or_else(|| self.choose_host(Machine::is_running)) else { return Ok(()) };
        self.record_action("set_paused", host, paused.is_none());
        self.network.set_paused(host, paused.is_none());
        Ok(())
    }

    /// Returns how many more copies the round may lose. A post may have been saved on an absent relay.
    pub fn count_remaining_losses(&self) -> usize {
        if self.has_settled_absence() {
            return 0;
        }
        let loss_count = self.round.loss_count - self.round.repaired_loss_count;
        MAX_LOSSES_PER_ROUND.saturating_sub(loss_count + self.count_absent_relays())
    }

    pub fn count_absent_relays(&self) -> usize {
        self.machines.iter().filter(|machine| machine.is_absent).count()
    }

    /// Chooses a machine that loses its copies, if the round has a loss left.
    pub fn choose_loss(
        &mut self,
        name: &'static str,
        is_selected: impl Fn(&Machine, &tangle_virtual::Network) -> bool,
    ) -> Option<HostId> {
        let host = self.choose_host(is_selected).filter(|_| self.count_remaining_losses() > 0)?;
        self.round.loss_count += 1;
        self.record_store_loss(host);
        self.record_action(name, host, ());
        Some(host)
    }

    fn wipe_disk(&mut self) -> Result<()> {
        let Some(host) = self.choose_loss("wipe", |machine, _| machine.secret_key.is_some()) else { return Ok(()) };
        self.wipe_machine(host)
    }

    /// A wiped relay keeps its configuration. A wiped device loses its key, and may be paired or recovered later.
    pub fn wipe_machine(&mut self, host: HostId) -> Result<()> {
        self.replace_disk(host, MemoryDisk::new());
        let machine = &mut self.machines[host.0];
        if !machine.is_relay() {
            (machine.secret_key, machine.backup) = (None, None);
        }
        self.restart_sometimes(host)
    }

    fn roll_back_disk(&mut self) -> Result<()> {
        let Some(host) = self.choose_loss("rollback", |machine, _| machine.backup.is_some()) else { return Ok(()) };
        let machine = &mut self.machines[host.0];
        self.round.has_stale_relay_disk |= machine.is_relay();
        let ((backup, run_id), was_damaged) = (machine.backup.take().unwrap_or_default(), machine.is_damaged);
        machine.run_id = run_id;
        self.replicated_posts.record_rollback(host);
        self.replace_disk(host, backup);
        self.machines[host.0].is_damaged = was_damaged;
        self.restart_sometimes(host)
    }

    /// Damages a relay's store, and reads everything, so that the damage does not outlast the round unseen.
    /// A relay that is killed first finds the damage at its start, where it may look like an interrupted write.
    fn damage_disk(&mut self) -> Result<()> {
        let Some(host) = self.choose_loss("damage", Machine::is_awake_relay) else { return Ok(()) };
        if self.rng.random_ratio(1, 3) {
            self.stop_machine(host, Stop::Kill);
        }
        let damage = if self.rng.random() { Damage::InvertedByte } else { Damage::ZeroedRange };
        self.inject_damage(host, damage)?;
        self.round.has_stale_relay_disk = true;
        if !self.network.is_running(host) {
            return self.start_machine(host);
        }
        self.network.request_flush(host);
        self.observe_machine(host, true)
    }

    fn fill_disk(&mut self) -> Result<()> {
        self.choose_host(Machine::is_running).into_iter().for_each(|host| self.fill_disk_of(host));
        Ok(())
    }

    pub fn fill_disk_of(&mut self, host: HostId) {
        self.record_action("full_disk", host, ());
        let disk = &self.machines[host.0].disk;
        disk.set_capacity(Some(disk.get_used_bytes() + self.rng.random_range(0..1000)));
        self.ledger.full_hosts.insert(host);
    }

    fn fail_disk_call(&mut self) -> Result<()> {
        let Some(host) = self.choose_host(Machine::is_running) else { return Ok(()) };
        self.record_action("failed_disk_call", host, ());
        let disk = &self.machines[host.0].disk;
        let call = disk.get_call_count() + self.rng.random_range(0..8);
        disk.set_failing_calls(call..call + 1);
        Ok(())
    }

    fn skew_clock(&mut self) -> Result<()> {
        let Some(host) = self.choose_host(|_, _| true) else { return Ok(()) };
        let max_offset_ms = *[5_000, DAY.as_millis() as i64, 3650 * DAY.as_millis() as i64]
            .choose(&mut self.rng)
            .expect("there are choices");
        let offset_ms = self.rng.random_range(-max_offset_ms..max_offset_ms);
        self.step_clock(host, offset_ms);
        Ok(())
    }

    /// Keeps a device offline while weeks pass.
    pub fn skip_weeks(&mut self) -> Result<()> {
        let Some(host) = self.choose_host(Machine::is_awake_device) else { return Ok(()) };
        self.set_online(host, false);
        self.run_for(Duration::from_millis(100))?;
        let duration = DAY * self.rng.random_range(7..60);
        self.record_action("weeks_offline", host, duration);
        self.expire_grace_periods();
        self.network.skip_time(duration);
        Ok(())
    }

    fn make_relay_dishonest(&mut self) -> Result<()> {
        let Some(host) = self.choose_loss("dishonest_relay", Machine::is_awake_relay) else { return Ok(()) };
        self.has_relay_lied = true;
        // It can report a rollback to every other relay.
        for host in self.list_hosts(|machine, _| machine.is_relay()) {
            self.record_store_loss(host);
        }
        self.round.dishonest_hosts.push(host);
        self.network.start_tampering(host);
        Ok(())
    }

    fn make_device_dishonest(&mut self) -> Result<()> {
        let Some(host) = self.choose_host(Machine::is_awake_device) else { return Ok(()) };
        self.record_action("dishonest_device", host, ());
        self.machines[host.0].is_dishonest_device = true;
        self.round.dishonest_hosts.push(host);
        self.network.start_tampering(host);
        Ok(())
    }

    /// Lets the present faults last beyond every backoff and idle timeout.
    fn prolong_faults(&mut self) -> Result<()> {
        let duration = Duration::from_secs(if self.rng.random_ratio(1, 10) { 620 } else { 35 });
        self.record_action("long_outage", HostId(0), duration);
        self.run_for(duration)
    }
}
