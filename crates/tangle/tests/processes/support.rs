//! What the test modules share.

use std::collections::BTreeSet;
use std::time::Duration;

use tangle_harness::{Device, Harness, Network, Post, Result};

/// The promised time from a reconnect or a healed network until peers agree.
pub const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(10);

pub fn create_harness() -> Result<Harness> {
    Harness::new(env!("CARGO_BIN_EXE_tangle"))
}

/// Wu Lin's phone and laptop and Zhao Min's phone, all writers in one feed and connected to one network.
pub struct FeedFixture {
    pub harness: Harness,
    pub network: Network,
    pub phone: Device,
    pub laptop: Device,
    pub member_phone: Device,
    /// The ID of the feed "Garden", which Wu Lin owns.
    pub feed: String,
}

impl FeedFixture {
    pub fn start(relay_count: usize) -> Result<Self> {
        let harness = create_harness()?;
        let network = harness.start_network(relay_count)?;
        let phone = harness.start_person("Wu Lin", Some(&network))?;
        let laptop = harness.link_device("laptop", &phone, "standard")?;
        let member_phone = harness.start_person("Zhao Min", Some(&network))?;
        let feed = phone.api.create_feed("Garden", false)?;
        phone.api.add_member(&feed, &member_phone.api, "writer")?;
        let fixture = Self { harness, network, phone, laptop, member_phone, feed };
        fixture.wait_until_converged()?;
        Ok(fixture)
    }

    pub fn list_devices(&self) -> [&Device; 3] {
        [&self.phone, &self.laptop, &self.member_phone]
    }

    pub fn wait_until_saved(&self) -> Result<()> {
        self.list_devices()
            .into_iter()
            .try_for_each(|device| self.harness.wait_until_saved(device, CONVERGENCE_TIMEOUT))
    }

    /// Waits until the three devices have one timeline, and returns it.
    pub fn wait_until_converged(&self) -> Result<Vec<Post>> {
        self.harness.wait_until_converged(&self.feed, &self.list_devices(), CONVERGENCE_TIMEOUT)
    }
}

pub fn collect_ids(posts: &[Post]) -> BTreeSet<String> {
    posts.iter().map(|post| post.id.clone()).collect()
}

/// Runs a command that must fail with exit code 1 and an empty stdout, and returns its stderr.
#[track_caller]
pub fn run_failing_command(device: &Device, arguments: &[&str]) -> String {
    let output = device.run_command(arguments).unwrap();
    assert_eq!((output.status.code(), output.stdout.as_str()), (Some(1), ""), "{output:?}");
    output.stderr
}

#[track_caller]
pub fn assert_contains(text: &str, expected: &str) {
    assert!(text.contains(expected), "expected {expected:?} in:\n{text}");
}

pub fn copy_directory(source: &std::path::Path, destination: &std::path::Path) {
    assert!(std::process::Command::new("cp").arg("-a").args([source, destination]).status().unwrap().success());
}
