//! Rolling upgrades: from the last release, and to a build that has one more protocol feature and back.

use std::collections::BTreeSet;
use std::path::Path;

use tangle_harness::{Harness, Result};

use super::{REPAIR_TIMEOUT, Scenario};

/// The next build logs this when it receives a chunk in the form that only it can read.
const FEATURE_LOG_LINE: &str = "received a chunk under the next feature";

fn install_binary(binary: &Path, link: &Path) -> Result<()> {
    let _ = std::fs::remove_file(link);
    Ok(std::os::unix::fs::symlink(binary, link)?)
}

fn was_feature_used(harness: &Harness) -> Result<bool> {
    let mut logs =
        std::fs::read_dir(harness.get_directory())?.flatten().map(|entry| std::fs::read_to_string(entry.path()));
    Ok(logs.any(|log| log.is_ok_and(|log| log.contains(FEATURE_LOG_LINE))))
}

#[test]
#[ignore = "needs a second build; run tests/rolling-upgrade/run"]
fn every_mix_of_two_releases_saves_and_delivers_under_load() -> Result<()> {
    let next_binary = std::env::var_os("TANGLE_NEXT_BINARY").expect("TANGLE_NEXT_BINARY is set");
    let binary = Path::new(env!("CARGO_BIN_EXE_tangle"));
    upgrade_under_load(&[binary, Path::new(&next_binary), binary])
}

#[test]
#[ignore = "needs a second build; run tests/rolling-upgrade/run"]
fn a_fleet_of_the_last_release_upgrades_under_load() -> Result<()> {
    let released_binary = std::env::var_os("TANGLE_RELEASED_BINARY").expect("TANGLE_RELEASED_BINARY is set");
    upgrade_under_load(&[Path::new(&released_binary), Path::new(env!("CARGO_BIN_EXE_tangle"))])
}

/// Starts a fleet on the first of `binaries`, and restarts one process at a time on each of the others.
fn upgrade_under_load(binaries: &[&Path]) -> Result<()> {
    let directory = tempfile::tempdir()?;
    let link = directory.path().join("tangle");
    install_binary(binaries[0], &link)?;
    let mut scenario = Scenario::start_on(Harness::new(&link)?.create_fleet(5)?)?;
    let mut feeds = scenario.create_public_feeds(12, 20)?;
    feeds.iter().try_for_each(|(feed, _)| scenario.member.api.follow_feed(feed))?;
    for (round, binary) in binaries[1..].iter().enumerate() {
        install_binary(binary, &link)?;
        scenario.run_under_load(&mut feeds, |scenario| {
            scenario.member.start()?;
            scenario.exchange_posts()?;
            scenario.member.api.sync_with(&scenario.owner.api)?;
            assert_eq!(was_feature_used(&scenario.fleet.harness)?, round > 0);
            (0..scenario.fleet.network.relays.len()).try_for_each(|index| {
                scenario.fleet.network.relays[index].start()?;
                scenario.fleet.harness.wait_until("the member is current", REPAIR_TIMEOUT, || {
                    Ok(scenario.member.api.get_status()?.is_current)
                })?;
                scenario.exchange_posts()
            })
        })?;
        scenario.assert_readable(&feeds)?;
        for (feed, expected) in &feeds {
            scenario.wait_until("the member has every post", || {
                Ok(BTreeSet::from_iter(scenario.member.api.list_posts(feed)?.into_iter().map(|post| post.id))
                    == *expected)
            })?;
        }
    }
    Ok(())
}
