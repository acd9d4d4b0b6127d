//! The steps of a fault run on separate machines. Something else starts the daemons and relays, and cuts their power.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use tangle_harness::{ApiClient, Invocation};

use crate::correctness::check::history::History;
use crate::correctness::check::record::{CONVERGENCE_LIMIT_US, Operation};
use crate::correctness::recording::{Recorder, RecordingClient, get_unix_time_us};
use crate::output::Output;
use crate::processes::create_harness;

const MANIFEST_FILE_NAME: &str = "manifest.json";
const SAVED_TIMEOUT_S: u64 = 2;
const DAEMON_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write, without contacting any relay, the relays' configurations and the data directories of the authors.
    Prepare(PrepareArgs),
    /// Publish and read through an author's daemon, across its deaths and restarts. A later start continues the history.
    Drive(DriveArgs),
    /// Read all feeds from the relays with a new follower.
    ReadBack(ReadBackArgs),
}

#[derive(clap::Args)]
pub struct PrepareArgs {
    /// Receives `network/relay-N.toml`, `author-N/`, `manifest.json`, and the history `setup.jsonl`.
    #[arg(long = "output-dir", value_name = "DIR")]
    output_directory: PathBuf,
    #[arg(long, default_value_t = 3)]
    authors: usize,
    /// The time and memory of `check` grow with the square of a feed's length.
    #[arg(long, default_value_t = 16)]
    feeds: usize,
    #[arg(required = true, value_name = "HOST:PORT")]
    relay_addresses: Vec<String>,
}

#[derive(clap::Args)]
pub struct DriveArgs {
    /// The output directory of `prepare`.
    #[arg(long = "setup-dir", value_name = "DIR")]
    setup_directory: PathBuf,
    /// The N of `author-N`.
    #[arg(long)]
    author: usize,
    /// The data directory of the daemon.
    #[arg(long = "data-dir", value_name = "DIR")]
    data_directory: PathBuf,
    /// Appended to. It must be on a disk that loses no writes.
    #[arg(long)]
    history: PathBuf,
    /// After this time, the client records the device's final state and ends.
    #[arg(long, default_value_t = 60)]
    duration_s: u64,
    #[arg(long, default_value_t = 20)]
    posts_per_second: u32,
}

#[derive(clap::Args)]
pub struct ReadBackArgs {
    /// The output directory of `prepare`.
    #[arg(long = "setup-dir", value_name = "DIR")]
    setup_directory: PathBuf,
    /// Appended to.
    #[arg(long)]
    history: PathBuf,
}

#[derive(Deserialize, Serialize)]
struct Manifest {
    network: String,
    feeds: Vec<String>,
}

fn read_manifest(setup_directory: &Path) -> Result<Manifest> {
    let path = setup_directory.join(MANIFEST_FILE_NAME);
    Ok(serde_json::from_slice(&std::fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?)?)
}

pub fn run(command: Command, output: Output) -> Result<()> {
    match command {
        Command::Prepare(args) => output.print_report(&prepare_run(&args)?),
        Command::Drive(args) => drive_author(&args),
        Command::ReadBack(args) => read_back_feeds(&args, output),
    }
}

/// The feeds are public, so that any new follower can read them back. Every author writes in all of them.
fn prepare_run(args: &PrepareArgs) -> Result<Manifest> {
    ensure!(args.authors > 0 && args.feeds > 0, "--authors and --feeds must be at least 1");
    let (harness, directory) = (create_harness()?, &args.output_directory);
    ensure!(!directory.exists(), "{} exists; choose another --output-dir", directory.display());
    std::fs::create_dir_all(directory)?;
    let invocation =
        Invocation::new(["network", "init", "--json", "--output-dir"]).with_arguments([directory.join("network")]);
    let result = harness.run_command(invocation.with_arguments(&args.relay_addresses))?.into_json()?;
    let network = result["network"].as_str().context("`network init` printed no ticket")?.to_owned();
    let recorder = Arc::new(Recorder::open(&directory.join("setup.jsonl"))?);

    let mut authors = Vec::new();
    for name in (0..args.authors).map(|index| format!("author-{index}")) {
        let mut author = harness.create_device(&name);
        author.data_directory = directory.join(&name);
        author.init(&["--offline", "--name", &name, "--network", &network], "")?;
        author.start_with(&["--offline"])?;
        authors.push(author);
    }
    let mut clients: Vec<_> =
        authors.iter().map(|author| RecordingClient::new(&author.name, &author.data_directory, &recorder)).collect();
    let feeds = (0..args.feeds).map(|index| clients[0].create_feed(&format!("feed-{index}"), true));
    let feeds = feeds.collect::<Result<Vec<_>>>()?;
    for author in &authors[1..] {
        feeds.iter().try_for_each(|feed| authors[0].api.add_member(feed, &author.api, "writer").map(drop))?;
        author.api.sync_with(&authors[0].api)?;
    }
    clients.iter_mut().try_for_each(|client| client.record_account(&feeds))?;
    authors.iter_mut().try_for_each(|author| author.process.terminate())?;
    let manifest = Manifest { network, feeds };
    std::fs::write(directory.join(MANIFEST_FILE_NAME), serde_json::to_vec(&manifest)?)?;
    Ok(manifest)
}

fn drive_author(args: &DriveArgs) -> Result<()> {
    let feeds = read_manifest(&args.setup_directory)?.feeds;
    let recorder = Arc::new(Recorder::open(&args.history)?);
    let mut client = RecordingClient::new(&format!("author-{}", args.author), &args.data_directory, &recorder);
    client.resume_from(&History::read_files(&[&args.history])?);
    let mut rng = ChaCha8Rng::seed_from_u64(get_unix_time_us());
    let (start, interval) = (Instant::now(), Duration::from_secs(1) / args.posts_per_second.max(1));
    // After each start or failure, the first thing recorded is what the device has kept.
    let mut is_recovering = true;
    loop {
        let (step_start, duration) = (Instant::now(), Duration::from_secs(args.duration_s));
        let is_last_step = start.elapsed() >= duration;
        let mut run_step = || {
            if is_recovering {
                client.call(ApiClient::get_status)?;
                feeds.iter().try_for_each(|feed| client.read_timeline(feed, false))?;
                client.retry_publishes()?;
            }
            if is_last_step {
                return client.read_final_state(&feeds, false);
            }
            let feed = feeds.choose(&mut rng).context("the manifest has no feeds")?;
            client.publish_post(feed, rng.random_bool(0.8).then_some(SAVED_TIMEOUT_S))?;
            client.poll_watched_posts(&mut rng)?;
            client.read_events(false)
        };
        match run_step() {
            Ok(()) if is_last_step => return Ok(()),
            Err(error) if start.elapsed() > duration + DAEMON_TIMEOUT => {
                return Err(error.context("the daemon does not answer"));
            }
            result => is_recovering = result.inspect_err(|error| tracing::debug!("{error:#}")).is_err(),
        }
        std::thread::sleep(interval.saturating_sub(step_start.elapsed()));
    }
}

fn read_back_feeds(args: &ReadBackArgs, output: Output) -> Result<()> {
    let (manifest, harness) = (read_manifest(&args.setup_directory)?, create_harness()?);
    let recorder = Arc::new(Recorder::open(&args.history)?);
    let name = format!("follower-{}", get_unix_time_us());
    let mut follower = harness.create_device(&name);
    recorder.record_instant(&name, Operation::Disconnected);
    follower.init(&["--offline", "--name", &name, "--network", &manifest.network], "")?;
    follower.start()?;
    manifest.feeds.iter().try_for_each(|feed| follower.api.follow_feed(feed))?;
    let mut client = RecordingClient::new(&name, &follower.data_directory, &recorder);
    client.record_account(&manifest.feeds)?;
    std::thread::sleep(Duration::from_micros(CONVERGENCE_LIMIT_US));
    client.read_final_state(&manifest.feeds, true)?;
    let summaries = client.poll_summaries(&manifest.feeds)?;
    output.print_report(&serde_json::json!({
        "post_count": summaries.iter().map(|summary| summary.post_count).sum::<usize>(),
        "current_feed_count": summaries.iter().filter(|summary| summary.is_current).count(),
    }))
}
