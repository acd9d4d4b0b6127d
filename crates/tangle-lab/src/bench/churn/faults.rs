//! The faults of `bench churn`.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;
use tangle_harness::{Fleet, Proxy};

/// The relays that can be cut. Each needs a proxy for every other relay.
const CUTTABLE_RELAY_COUNT: usize = 2;
const FLAP_DOWNTIME: Duration = Duration::from_millis(500);
const FLAP_UPTIME: Duration = Duration::from_millis(1500);

pub fn sum_commits(fleet: &Fleet, relays: Range<usize>) -> Result<i64> {
    fleet.network.relays[relays].iter().map(|relay| Ok(relay.read_metric("committed_posts_total")? as i64)).sum()
}

#[derive(Default)]
pub struct Faults {
    /// The proxies of all peer connections of each cuttable relay.
    proxies: BTreeMap<usize, Vec<Proxy>>,
    /// They return in this order.
    absent_relays: VecDeque<usize>,
    /// They return only at the end of the phase.
    long_absent_relays: Vec<usize>,
    pub fault_times: Vec<Instant>,
    /// Makes up for the counters that restarts have reset.
    pub commit_count: i64,
}

impl Faults {
    /// Must precede the relays' start.
    pub fn create(fleet: &mut Fleet) -> Result<Self> {
        let parse_address = |relay: &tangle_harness::Relay| relay.address.to_string().parse();
        let mut addresses = fleet.network.relays.iter().map(parse_address).collect::<Result<Vec<_>, _>>()?;
        let mut proxies = BTreeMap::<_, Vec<_>>::new();
        for (index, address) in addresses.iter_mut().enumerate().take(CUTTABLE_RELAY_COUNT) {
            let inbound = Proxy::start(*address)?;
            *address = inbound.address;
            proxies.entry(index).or_default().push(inbound);
        }
        for index in 0..addresses.len() {
            let mut peer_addresses = addresses.clone();
            if let Some(proxies) = proxies.get_mut(&index) {
                for address in &mut peer_addresses {
                    let outbound = Proxy::start(*address)?;
                    *address = outbound.address;
                    proxies.push(outbound);
                }
            }
            fleet.network.set_peer_addresses(index, &peer_addresses)?;
        }
        Ok(Self { proxies, ..Self::default() })
    }

    /// Of ten faults, three are kills, two empty the disk, four are pauses, and one cuts a relay from the others, but not
    /// from the devices. The first faults, up to a quarter of the absent relays, last for the whole phase.
    pub fn inject_churn(
        &mut self,
        fleet: &mut Fleet,
        (duration, interval): (Duration, Duration),
        rng: &mut ChaCha8Rng,
    ) -> Result<()> {
        let (start, relay_count) = (Instant::now(), fleet.network.relays.len());
        let absent_count = relay_count.div_ceil(10);
        for number in 0..duration.as_secs().div_ceil(interval.as_secs()) as u32 {
            std::thread::sleep((start + number * interval).saturating_duration_since(Instant::now()));
            let is_present =
                |index: &usize| !self.absent_relays.contains(index) && !self.long_absent_relays.contains(index);
            let cut_index = self.proxies.keys().copied().filter(is_present).choose(rng).filter(|_| number % 10 == 5);
            let index = cut_index.or_else(|| (0..relay_count).filter(is_present).choose(rng)).expect("most relays run");
            if number % 2 == 0 {
                self.commit_count += sum_commits(fleet, index..index + 1)?;
            }
            self.fault_times.push(Instant::now());
            match number % 10 {
                _ if cut_index.is_some() => self.proxies[&index].iter().for_each(Proxy::cut),
                2 | 6 => fleet.network.relays[index].wipe()?,
                0 | 4 | 8 => fleet.network.relays[index].process.kill(),
                _ => fleet.network.relays[index].process.pause()?,
            }
            match self.long_absent_relays.len() < absent_count / 4 {
                true => self.long_absent_relays.push(index),
                false => self.absent_relays.push_back(index),
            }
            let is_full = self.absent_relays.len() + self.long_absent_relays.len() > absent_count;
            self.absent_relays.pop_front_if(|_| is_full).map_or(Ok(()), |index| self.restore_relay(fleet, index))?;
        }
        Ok(())
    }

    /// Pauses `relays` after `delay`. Silence takes longest to detect.
    pub fn pause_relays(&mut self, fleet: &mut Fleet, relays: &[usize], delay: Duration) -> Result<()> {
        std::thread::sleep(delay);
        self.absent_relays.extend(relays);
        Ok(relays.iter().try_for_each(|&index| fleet.network.relays[index].process.pause())?)
    }

    pub fn flap_relay(&self, fleet: &mut Fleet, index: usize, flap_count: u32) -> Result<()> {
        (0..flap_count).try_for_each(|_| {
            fleet.network.relays[index].process.kill();
            std::thread::sleep(FLAP_DOWNTIME);
            self.restore_relay(fleet, index).inspect(|()| std::thread::sleep(FLAP_UPTIME))
        })
    }

    pub fn restore_relays(&mut self, fleet: &mut Fleet) -> Result<()> {
        let relays = Vec::from_iter(self.absent_relays.drain(..).chain(self.long_absent_relays.drain(..)));
        relays.into_iter().try_for_each(|index| self.restore_relay(fleet, index))
    }

    fn restore_relay(&self, fleet: &mut Fleet, index: usize) -> Result<()> {
        self.proxies.get(&index).into_iter().flatten().for_each(Proxy::heal);
        let relay = &mut fleet.network.relays[index];
        Ok(if relay.process.is_running() { relay.process.resume() } else { relay.start().map(drop) }?)
    }
}
