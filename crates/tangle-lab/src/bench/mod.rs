//! Benchmarks. Each runs on fresh data, checks its result and prints one object.

pub mod adversarial;
pub mod aged;
pub mod backlog;
pub mod churn;
pub mod city;
pub mod failover;
pub mod fanout;
pub mod fleet;
pub mod format;
pub mod frontier;
pub mod ingest;
pub mod lan;
pub mod large;
pub mod outage;
pub mod reconnect;
pub mod rotation;
pub mod share;
pub mod storm;
pub mod transport;
mod verification;

use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Benchmark {
    /// The main job on relay and device processes, on one machine or on many.
    City(Box<city::Args>),
    /// Deliveries per relay CPU-second, against a bare server.
    Fanout(fanout::Args),
    /// One relay from the socket to the receipt, against signature verification alone.
    Ingest(ingest::Args),
    /// Reconnect to current, against a bare download of the same bytes.
    Reconnect(reconnect::proxied::Args),
    /// Reconnect to current on mobile links that are emulated packet by packet, against the physical limit.
    Mobile(reconnect::mobile::Args),
    /// Relays with their full share of the city's connections and tangles.
    Share(share::Args),
    /// Reconnects at stated rates, also past the relays' capacity.
    Storm(storm::Args),
    /// A relay's share of the city with full memberships and days of history.
    AgedRelay(aged::relay::Args),
    /// A device with a year of history, and a newcomer to its largest feed.
    AgedDevice(aged::device::Args),
    /// A new device on a mobile link, with one large feed and many small ones.
    Pairing(aged::pairing::Args),
    /// The newest pages of feeds of post format 2, for a newcomer, after three weeks away, and on a new device.
    FirstPage(aged::first_page::Args),
    /// The time to get over killed, frozen and cut-off relays, partitions and lost disks.
    Failover(failover::Args),
    /// Reconnects while a tenth of the relays is down at every moment.
    Churn(churn::Args),
    /// Convergence after a partition, a one-way cut and a blackout of any length, in network namespaces.
    Outage(outage::Args),
    /// A hundred daemons on one local network without relays, in network namespaces.
    Lan(lan::Args),
    /// A relay with 70,000 tangles while 200 relays start around it.
    Fleet(fleet::Args),
    /// Histories that one member or stranger can sign to make authorization slow.
    Adversarial(adversarial::Args),
    /// A device returns with 40,000 posts for a feed with 2,000 writers and open branches.
    Backlog(backlog::Args),
    /// A new device takes a feed with a million posts, against its link, its cores and its disk.
    NewDevice(large::new_device::Args),
    /// Every command and API call, on a small store and on one with a million posts and 2,000 feeds.
    Operations(large::operations::Args),
    /// Disk bytes a post on devices and relays, for single posts and for batches.
    DiskUse(large::disk_use::Args),
    /// Signing, encoding, decoding and verifying posts, with and without forgeries.
    Format(format::Args),
    /// Sync of a large feed with many open branches, beside negentropy.
    Frontier(frontier::Args),
    /// A new epoch in a feed of 2,000 people: its writer's time and each follower's bytes.
    Rotation(rotation::Args),
    /// The transport alone: handshakes, idle connections and small frames.
    Transport(transport::Args),
}

pub fn run(benchmark: Benchmark, output: Output) -> anyhow::Result<()> {
    match benchmark {
        Benchmark::City(args) => city::run(*args, output),
        Benchmark::AgedRelay(args) => aged::relay::run(args, output),
        Benchmark::AgedDevice(args) => aged::device::run(args, output),
        Benchmark::FirstPage(args) => aged::first_page::run(args, output),
        Benchmark::Pairing(args) => aged::pairing::run(args, output),
        Benchmark::Churn(args) => churn::run(args, output),
        Benchmark::Failover(args) => failover::run(args, output),
        Benchmark::Outage(args) => outage::run(args, output),
        Benchmark::Lan(args) => lan::run(args, output),
        Benchmark::Fleet(args) => fleet::run(args, output),
        Benchmark::Fanout(args) => fanout::run(args, output),
        Benchmark::Ingest(args) => ingest::run(args, output),
        Benchmark::Reconnect(args) => reconnect::proxied::run(args, output),
        Benchmark::Mobile(args) => reconnect::mobile::run(args, output),
        Benchmark::Share(args) => share::run(args, output),
        Benchmark::Storm(args) => storm::run(args, output),
        Benchmark::Adversarial(args) => adversarial::run(args, output),
        Benchmark::Backlog(args) => backlog::run(args, output),
        Benchmark::NewDevice(args) => large::new_device::run(args, output),
        Benchmark::Operations(args) => large::operations::run(args, output),
        Benchmark::DiskUse(args) => large::disk_use::run(args, output),
        Benchmark::Format(args) => format::run(args, output),
        Benchmark::Frontier(args) => frontier::run(args, output),
        Benchmark::Rotation(args) => rotation::run(args, output),
        Benchmark::Transport(args) => transport::run(args, output),
    }
}
