//! The emulated people of a host. Each district is a child process, because one process has too few open files for all.
//!
//! The child reads a line of JSON before each of its steps, and writes one after it.

mod district_process;
mod report;

use std::io::{BufRead, BufReader, Write};
use std::process::{Child, ChildStdin, ChildStdout, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tangle_harness::Harness;

pub use self::district_process::run_district;
pub use self::report::EmulationReport;
use super::layout::Layout;
use super::measurements::{CoarseHistogram, GroupUsage, Measurements};
use super::plan::Plan;
use super::workload::{FaultKind, Workload};
use crate::load::district::{CarrierOutage, CitySpec, DistrictSize};
use crate::load::{Progress, RelayAddress, Timeline};

/// The city's peak has one post a second for this many people, and one reconnect for this many.
const PEOPLE_PER_POST: f64 = 400.0;
const PEOPLE_PER_RECONNECT: f64 = 2000.0;
/// A process's open files beyond its devices' TCP sockets: those of attempts and of QUIC. It is this share of them.
const SPARE_FILE_DIVISOR: usize = 2;
/// The default `max_connections_per_address` of a relay, and fewer than Linux's ephemeral ports for one destination.
const MAX_CONNECTIONS_PER_PAIR: u32 = 20_000;

/// What a district's process gets first.
#[derive(Serialize, Deserialize)]
struct Assignment {
    city: CitySpec,
    district_index: u32,
    relays: Vec<RelayAddress>,
    healing_times_s: Vec<u32>,
    setup_timeout: Duration,
    drain_timeout: Duration,
}

/// The measurements of any number of districts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct EmulationResult {
    size: DistrictSize,
    progress: Progress,
    timeline: Timeline,
    /// The time that each district took to sign its posts, to have them saved, and to make its devices current.
    setup_times: [CoarseHistogram; 3],
    setup_cpu_s: f64,
    usage: GroupUsage,
}

impl EmulationResult {
    pub fn merge(&mut self, other: &Self) {
        self.size.merge(&other.size);
        self.progress.merge(&other.progress);
        self.timeline.merge(&other.timeline);
        self.setup_times.iter_mut().zip(&other.setup_times).for_each(|(own, other)| own.merge(other));
        self.setup_cpu_s += other.setup_cpu_s;
        self.usage.merge(other.usage);
    }
}

/// A `--rate-step` changes the emulated people's rate by the same factor as that of the device processes.
pub fn describe_city(workload: &Workload, relay_count: usize) -> CitySpec {
    let (emulation, seconds) = (&workload.emulation, |time_s: u32| Duration::from_secs(time_s.into()));
    let get_rate = |rate: Option<u32>, divisor| rate.map_or(f64::from(emulation.people) / divisor, f64::from);
    let post_rate = get_rate(emulation.emulated_posts_per_second, PEOPLE_PER_POST);
    let steps = workload.rate_steps.iter();
    let steps = steps
        .map(|step| (step.start_s, f64::from(step.posts_per_second) / f64::from(workload.posts_per_second.max(1))));
    let ends_s = workload.rate_steps.iter().map(|step| step.start_s).chain([workload.duration_s]);
    let post_rates = [(0, 1.0)].into_iter().chain(steps).zip(ends_s);
    let outages = workload.faults.iter().filter(|fault| fault.kind == FaultKind::Carrier);
    CitySpec {
        seed: workload.seed,
        person_count: emulation.people,
        district_count: emulation.people.div_ceil(emulation.people_per_process),
        relay_count,
        background_share: f64::from(emulation.background_percent) / 100.0,
        history_post_count: emulation.history_posts_per_feed,
        max_missed_post_count: emulation.max_missed_posts,
        post_rates: post_rates
            .map(|((start_s, factor), end_s)| (seconds(start_s)..seconds(end_s), factor * post_rate))
            .collect(),
        reconnects_per_second: get_rate(emulation.emulated_reconnects_per_second, PEOPLE_PER_RECONNECT),
        duration: seconds(workload.duration_s),
        outages: outages
            .map(|fault| CarrierOutage {
                period: seconds(fault.start_s)..seconds(fault.get_end_s()),
                share: fault.fraction,
            })
            .collect(),
    }
}

/// Fails if a process, a relay or a pair of a host and a relay would need more connections than it can have.
fn check_capacity(city: &CitySpec, host_district_count: usize) -> Result<()> {
    let person_count = city.person_count.div_ceil(city.district_count.max(1)) as usize;
    let (file_count, file_limit) =
        (person_count + person_count / SPARE_FILE_DIVISOR, tangle_net::raise_open_file_limit());
    ensure!(
        file_count <= file_limit,
        "a process needs {file_count} open files, and the limit is {file_limit}; lower --people-per-process"
    );
    let (relay_share, relay_capacity) =
        (city.person_count as usize / city.relay_count, tangle_net::get_inbound_capacity());
    ensure!(
        relay_share <= relay_capacity,
        "a relay would have {relay_share} connections, and the open-file limit allows {relay_capacity}; raise --relays"
    );
    let pair_count = person_count * host_district_count / city.relay_count;
    ensure!(
        pair_count <= MAX_CONNECTIONS_PER_PAIR as usize,
        "this host would have {pair_count} connections to each relay, and a relay allows {MAX_CONNECTIONS_PER_PAIR}; add --hosts"
    );
    Ok(())
}

fn write_line(writer: &mut impl Write, value: &impl Serialize) -> Result<()> {
    writeln!(writer, "{}", serde_json::to_string(value)?)?;
    Ok(writer.flush()?)
}

fn read_line<T: DeserializeOwned>(reader: &mut impl BufRead) -> Result<T> {
    let mut line = String::new();
    ensure!(reader.read_line(&mut line)? > 0, "the other process has exited; see its standard error");
    Ok(serde_json::from_str(&line)?)
}

struct DistrictProcess {
    index: u32,
    child: Child,
    stdin: ChildStdin,
    stdout: BufReader<ChildStdout>,
}

impl Drop for DistrictProcess {
    fn drop(&mut self) {
        // It may have exited already.
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

pub struct Districts(Vec<DistrictProcess>);

impl Districts {
    /// Starts the districts of a host, which begin to sign their posts.
    pub fn start(
        harness: &Harness,
        plan: &Plan,
        relays: Vec<RelayAddress>,
        (layout, host_index): (Layout, u32),
        setup_deadline: Instant,
    ) -> Result<Self> {
        let mut assignment = Assignment {
            city: describe_city(&plan.workload, relays.len()),
            district_index: 0,
            relays,
            healing_times_s: plan.phases.healings.iter().map(|healing| healing.time_s).collect(),
            setup_timeout: setup_deadline.saturating_duration_since(Instant::now()),
            drain_timeout: Duration::from_secs(plan.workload.drain_timeout_s.into()),
        };
        let indexes = layout.get_districts(assignment.city.district_count, host_index);
        check_capacity(&assignment.city, indexes.len())?;
        let start_district = |index| {
            let mut command = harness.create_program_command(std::env::current_exe()?);
            let mut child =
                command.args(["bench", "city", "district"]).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
            let (mut stdin, stdout) = child.stdin.take().zip(child.stdout.take()).context("the child has no pipes")?;
            assignment.district_index = index;
            write_line(&mut stdin, &assignment)?;
            Ok(DistrictProcess { index, child, stdin, stdout: BufReader::new(stdout) })
        };
        Ok(Self(indexes.map(start_district).collect::<Result<_>>()?))
    }

    /// Lets all districts run their next step with `input`, and returns each one's output.
    fn run_step<T: DeserializeOwned>(&mut self, input: &impl Serialize) -> Vec<Result<T>> {
        // The read reports a process that has exited.
        self.0.iter_mut().for_each(|process| _ = write_line(&mut process.stdin, input));
        let read_output = |process: &mut DistrictProcess| {
            let output = read_line::<Result<T, String>>(&mut process.stdout)
                .and_then(|output| output.map_err(anyhow::Error::msg));
            output.with_context(|| format!("district {}", process.index))
        };
        self.0.iter_mut().map(read_output).collect()
    }

    pub fn upload_feeds(&mut self) -> Result<()> {
        self.run_step(&()).into_iter().collect()
    }

    pub fn connect_devices(&mut self) -> Result<()> {
        self.run_step(&()).into_iter().collect()
    }

    pub fn run_load(mut self, start_unix_ms: u64) -> Result<Measurements> {
        let mut measurements = Measurements::default();
        for output in self.run_step::<Vec<u8>>(&start_unix_ms) {
            match output.and_then(|bytes| Ok(postcard::from_bytes(&bytes)?)) {
                Ok(result) => measurements.emulation.merge(&result),
                Err(error) => measurements.record_failure("failed_emulation", format_args!("{error:#}")),
            }
        }
        Ok(measurements)
    }
}
