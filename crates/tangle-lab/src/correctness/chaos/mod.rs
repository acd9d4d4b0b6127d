//! Runs real relays and devices under load and faults, records what the clients see, and checks it.
//!
//! The rounds of random faults and the scripted scenarios run at the same time, each with its own network and history.

pub(crate) mod disk_faults;
mod faults;
mod followers;
pub mod namespaces;
mod roster;
mod rounds;
mod scenarios;
pub(crate) mod setup;
pub(crate) mod starvation;
mod worker;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;

use self::scenarios::{ScenarioName, run_scenario};
use crate::correctness::check::history::History;
use crate::correctness::check::record::CONVERGENCE_LIMIT_US;
use crate::correctness::check::{Promise, Report, check_history};
use crate::output::Output;
use crate::processes::create_harness;

const CONVERGENCE_LIMIT: Duration = Duration::from_micros(CONVERGENCE_LIMIT_US);

#[derive(clap::Args)]
pub struct Args {
    /// Chooses the feeds, the faults and the workload. Keys and the scheduling of processes still vary.
    #[arg(long)]
    seed: u64,
    #[arg(long, default_value_t = 8)]
    relays: usize,
    /// Further relays of the roster, which die before the first round. A round then wipes only one other relay.
    /// By default, odd seeds have 5% of the roster, rounded up.
    #[arg(long)]
    absent_relays: Option<usize>,
    /// Two for each person.
    #[arg(long, default_value_t = 200)]
    devices: usize,
    #[arg(long, default_value_t = 3)]
    rounds: usize,
    /// Further rounds, which add and remove a relay in turn.
    #[arg(long, default_value_t = 2)]
    roster_rounds: usize,
    /// Run only these scenarios, and no rounds.
    #[arg(long = "scenario", value_name = "NAME")]
    scenarios: Vec<ScenarioName>,
    /// The duration of each round's load and faults.
    #[arg(long, default_value_t = 15)]
    fault_duration_s: u64,
    /// Receives the histories, and the processes' logs if the run fails. The default is a new temporary directory.
    #[arg(long = "output-dir", value_name = "DIR")]
    output_directory: Option<PathBuf>,
    /// Succeed, with a notice, where network namespaces cannot be created.
    #[arg(long)]
    skip_if_unprivileged: bool,
    /// Set when the command has restarted itself in a new network namespace: the ID of the one that it left.
    #[arg(long, hide = true)]
    outer_namespace: Option<PathBuf>,
}

impl Args {
    fn count_absent_relays(&self) -> usize {
        self.absent_relays.unwrap_or(if self.seed % 2 == 1 { self.relays.div_ceil(19) } else { 0 })
    }
}

pub fn run(args: Args, output: Output) -> Result<()> {
    ensure!(args.relays >= 3, "--relays is {}, and must be at least 3", args.relays);
    let min_device_count = 2 * setup::MIN_PERSON_COUNT;
    ensure!(args.devices >= min_device_count, "--devices is {}, and must be at least {min_device_count}", args.devices);
    let Some(outer_namespace) = &args.outer_namespace else {
        return match namespaces::find_unshare_options() {
            Ok(options) => namespaces::restart_in_new_namespace(options),
            Err(error) if args.skip_if_unprivileged => {
                output.print_report(&serde_json::json!({ "skipped": format!("{error:#}") }))
            }
            Err(error) => Err(error),
        };
    };
    let directory = match &args.output_directory {
        Some(directory) => directory.clone(),
        None => tempfile::Builder::new().prefix("tangle-chaos-").tempdir()?.keep(),
    };
    std::fs::create_dir_all(&directory)?;
    ensure!(
        directory.read_dir()?.next().is_none(),
        "{} is not empty; choose another --output-dir",
        directory.display()
    );
    eprintln!("seed {}: writing {}", args.seed, directory.display());
    run_parts(&args, outer_namespace, &directory, output)
        .with_context(|| format!("seed {} failed; the histories and logs are in {}", args.seed, directory.display()))
}

/// A part is a scenario, or `None` for the rounds. Its history is `NAME.jsonl`, and its logs are in `NAME/`.
fn run_parts(args: &Args, outer_namespace: &Path, directory: &Path, output: Output) -> Result<()> {
    namespaces::enable_loopback(outer_namespace)?;
    let is_complete = args.scenarios.is_empty();
    let scenarios = if is_complete { ScenarioName::value_variants() } else { &args.scenarios };
    let parts = is_complete.then_some(None).into_iter().chain(scenarios.iter().copied().map(Some));
    let outcomes = setup::map_in_parallel(parts, |scenario| {
        let name = scenario.and_then(|scenario| scenario.to_possible_value());
        let name = name.map_or_else(|| "rounds".to_owned(), |name| name.get_name().to_owned());
        let (harness, path) = (create_harness()?, directory.join(format!("{name}.jsonl")));
        let result = match scenario {
            Some(scenario) => run_scenario(scenario, &harness, args.seed, &path),
            None => rounds::run_rounds(&harness, args, outer_namespace, &path),
        };
        Ok((name, harness, path, result))
    })?;

    let (mut report, mut failures) = (Report::default(), Vec::new());
    for (name, harness, path, result) in outcomes {
        // The history of a part that stopped early may tell why.
        let previous_counts = report.violation_counts.clone();
        let result = result.and(History::read_files(&[path]).and_then(|history| check_history(&history, &mut report)));
        let failure = match result {
            Err(error) => format!("{name}: {error:#}"),
            Ok(()) if report.violation_counts != previous_counts => format!("{name}: a promise is violated"),
            Ok(()) => continue,
        };
        eprintln!("{failure}");
        copy_logs(harness.get_directory(), &directory.join(&name))?;
        failures.push(name);
    }
    // A crash is an assertion only when it happens.
    let required = Promise::value_variants().iter().filter(|promise| is_complete && **promise != Promise::NoCrash);
    report.print_and_conclude(&required.copied().collect::<Vec<_>>(), output)?;
    ensure!(failures.is_empty(), "{failures:?} did not finish");
    Ok(())
}

fn copy_logs(source: &Path, destination: &Path) -> Result<()> {
    std::fs::create_dir_all(destination)?;
    for entry in std::fs::read_dir(source)? {
        let entry = entry?;
        if entry.path().extension().is_some_and(|extension| extension == "log") && entry.metadata()?.len() > 0 {
            std::fs::copy(entry.path(), destination.join(entry.file_name()))?;
        }
    }
    Ok(())
}

pub(super) fn read_load_average() -> Result<f64> {
    Ok(std::fs::read_to_string("/proc/loadavg")?.split(' ').next().unwrap_or_default().parse()?)
}
