//! Files that earlier builds wrote must stay readable, and files of a later format version must be refused untouched.
//!
//! The fixture's keys protect nothing. Its roster names a port that is no longer ours, so devices stay offline.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use serde_json::{Value, json};
use tangle_harness::{ApiClient, CommandOutput, Device, Harness, Invocation, Relay, Result};

use crate::support::{CONVERGENCE_TIMEOUT, assert_contains, create_harness};

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/version-1");

/// Returns every file below `directory`, by relative path.
fn read_files(directory: &Path) -> Result<BTreeMap<PathBuf, Vec<u8>>> {
    let mut files = BTreeMap::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let name = PathBuf::from(entry.file_name());
        if entry.file_type()?.is_dir() {
            files.extend(read_files(&entry.path())?.into_iter().map(|(path, bytes)| (name.join(path), bytes)));
        } else {
            files.insert(name, fs::read(entry.path())?);
        }
    }
    Ok(files)
}

fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    for (path, bytes) in read_files(source)? {
        let path = destination.join(path);
        fs::create_dir_all(path.parent().unwrap())?;
        fs::write(path, bytes)?;
    }
    Ok(())
}

fn describe_feed(api: &ApiClient, feed: &str) -> Result<Value> {
    let posts = api.list_posts(feed)?.into_iter().map(|post| json!([post.id, post.timestamp, post.text]));
    let members = api.list_members(feed)?.into_iter().map(|member| (member.identity, member.role));
    let summary = api.get_feed(feed)?;
    Ok(json!({
        "name": summary.name,
        "digest": summary.digest,
        "members": members.collect::<BTreeMap<_, _>>(),
        "posts": posts.collect::<Vec<_>>(),
    }))
}

/// Returns what a running device shows of each kind of stored state.
fn describe_device(device: &Device) -> Result<Value> {
    let (api, status) = (&device.api, device.api.get_status()?);
    let describe = |feed: tangle_harness::FeedEntry| Ok((feed.id.clone(), describe_feed(api, &feed.id)?));
    let keys = api.list_devices()?.into_iter().map(|entry| (entry.key, (entry.level, entry.is_revoked)));
    Ok(json!({
        "identity": status.identity,
        "key": status.key,
        "unsaved_count": status.unsaved_count,
        "keys": keys.collect::<BTreeMap<_, _>>(),
        "feeds": api.list_feeds()?.into_iter().map(describe).collect::<Result<BTreeMap<_, _>>>()?,
        "app_key": device.run_json(&["app", "list"])?["apps"][0]["key"],
    }))
}

/// Publishes with an idempotency key, and returns the post's ID.
fn publish_once(api: &ApiClient, feed: &str) -> Result<Value> {
    let headers = [("Idempotency-Key", "fixture"), ("Content-Type", "application/json")];
    let response = api.send_request("POST", &format!("/v1/feeds/{feed}/posts"), &headers, br#"{"text":"once"}"#)?;
    Ok(response.into_json::<Value>()?["id"].take())
}

fn run_relay_check(harness: &Harness, data_directory: &Path) -> Result<CommandOutput> {
    harness.run_command(Invocation::new(["relay", "check", "--json", "--data-dir"]).with_arguments([data_directory]))
}

/// A writable copy of the fixture.
struct Fixture {
    harness: Harness,
    directory: PathBuf,
    expected: Value,
}

impl Fixture {
    fn copy() -> Result<Self> {
        let harness = create_harness()?;
        let directory = harness.allocate_path("fixture");
        copy_directory(Path::new(FIXTURE_DIRECTORY), &directory)?;
        let expected = serde_json::from_slice(&fs::read(directory.join("expected.json"))?).unwrap();
        Ok(Self { harness, directory, expected })
    }

    fn get_path(&self, name: &str) -> String {
        self.directory.join(name).to_str().unwrap().to_owned()
    }

    fn get_feed(&self) -> &str {
        self.expected["feed"].as_str().unwrap()
    }

    fn create_device(&self) -> Device {
        let mut device = self.harness.create_device("device");
        device.data_directory = self.directory.join("device");
        device
    }

    fn create_relay(&self) -> Relay {
        let mut relay = self.harness.create_relay("", &self.directory.join("network/relay-0.toml"));
        relay.process.invocation = self.create_relay_invocation();
        relay.data_directory = self.directory.join("relay");
        relay
    }

    fn create_relay_invocation(&self) -> Invocation {
        let (config_path, data_directory) = (self.get_path("network/relay-0.toml"), self.get_path("relay"));
        let invocation = Invocation::new(["relay", "--json", "--listen", "127.0.0.1:0"]);
        invocation.with_arguments(["--config", &config_path, "--data-dir", &data_directory])
    }

    fn create_network_invocation(&self) -> Invocation {
        Invocation::new(["network", "homes", "--offline", self.get_feed(), "--network-dir", &self.get_path("network")])
    }

    /// Replaces `version` in the file `name` with `newer_version`, and asserts that `invocation` then fails with
    /// `expected_message` and changes no file.
    #[track_caller]
    fn assert_refused(
        &self,
        name: &str,
        [version, newer_version]: [&str; 2],
        invocation: Invocation,
        expected_message: &str,
    ) {
        let path = self.directory.join(name);
        let original = fs::read(&path).unwrap();
        let start = original.windows(version.len()).position(|window| window == version.as_bytes()).unwrap();
        fs::write(&path, [&original[..start], newer_version.as_bytes(), &original[start + version.len()..]].concat())
            .unwrap();
        let expected_files = read_files(&self.directory).unwrap();
        let output = self.harness.run_command(invocation).unwrap();
        assert_eq!(output.status.code(), Some(1), "{output:?}");
        assert_contains(&output.stderr, expected_message);
        assert!(read_files(&self.directory).unwrap() == expected_files, "a refusal of {name} changed a file");
        fs::write(path, original).unwrap();
    }
}

#[test]
fn device_directory_of_version_1_opens_whole() -> Result<()> {
    let fixture = Fixture::copy()?;
    let mut device = fixture.create_device();
    device.start_with(&["--offline"])?;
    let mut expected = fixture.expected["device"].clone();
    // The device announces the person's first identity epoch.
    expected["unsaved_count"] = json!(expected["unsaved_count"].as_u64().unwrap() + 1);
    assert_eq!(describe_device(&device)?, expected);
    assert_eq!(publish_once(&device.api, fixture.get_feed())?, fixture.expected["idempotent_post"]);
    let text = "a feed of version 0.1 continues encrypted";
    assert_eq!(device.api.publish(fixture.get_feed(), text)?.text.as_deref(), Some(text));
    assert!(!device.api.get_bytes("/v1/export")?.windows(text.len()).any(|window| window == text.as_bytes()));
    device.process.terminate()?;
    let log = device.process.read_log()?;
    assert!(!log.contains("ERROR"), "{log}");
    Ok(())
}

#[test]
fn relay_directory_and_network_files_of_version_1_open_whole() -> Result<()> {
    let fixture = Fixture::copy()?;
    let mut relay = fixture.create_relay();
    relay.enable_metrics();
    relay.start()?;
    let expected_line = format!("tangle_relay_tangles {}\n", fixture.expected["relay"]["tangle_count"]);
    let client = relay.create_metrics_client()?;
    fixture.harness.wait_until("the relay has every tangle", CONVERGENCE_TIMEOUT, || {
        Ok(String::from_utf8_lossy(&client.get_bytes("/metrics")?).contains(&expected_line))
    })?;
    relay.process.terminate()?;
    let report = run_relay_check(&fixture.harness, &fixture.directory.join("relay"))?.into_json()?;
    assert_eq!(report["post_count"], fixture.expected["relay"]["post_count"]);
    fixture.harness.run_command(fixture.create_network_invocation())?.into_stdout()?;
    Ok(())
}

#[test]
fn export_file_of_version_1_imports_whole() -> Result<()> {
    let fixture = Fixture::copy()?;
    let device = fixture.harness.start_person("Reader", None)?;
    device.run_json(&["import", &fixture.get_path("export.tangle")])?;
    assert_eq!(
        describe_feed(&device.api, fixture.get_feed())?,
        fixture.expected["device"]["feeds"][fixture.get_feed()]
    );
    Ok(())
}

#[test]
fn newer_versions_are_refused_untouched() -> Result<()> {
    let fixture = Fixture::copy()?;
    let (versions, message) =
        (["tangle-store 1", "tangle-store 6"], "version 6, but this program supports version 5; upgrade");
    for arguments in [
        &["status", "--offline"][..],
        &["daemon", "--offline", "--no-discovery", "--listen", "127.0.0.1:0"],
        &["init", "--offline", "--name", "Other"],
    ] {
        let invocation = fixture.create_device().create_invocation(arguments);
        fixture.assert_refused("device/store/format", versions, invocation, message);
    }
    fixture.assert_refused("relay/format", versions, fixture.create_relay_invocation(), message);

    let importer = fixture.harness.start_person("Reader", None)?;
    let feed_count = importer.api.list_feeds()?.len();
    let invocation = importer.create_invocation(&["import", &fixture.get_path("export.tangle")]);
    let message = "version 2, but this program supports version 1; upgrade";
    fixture.assert_refused("export.tangle", ["export\n\x01", "export\n\x02"], invocation, message);
    assert_eq!(importer.api.list_feeds()?.len(), feed_count);

    let (versions, message) =
        (["format_version = 1", "format_version = 2"], "format_version is 2, but this program supports 1");
    fixture.assert_refused("network/relay-0.toml", versions, fixture.create_relay_invocation(), message);
    for name in ["network/operator.key", "network/roster.toml"] {
        fixture.assert_refused(name, versions, fixture.create_network_invocation(), message);
    }
    Ok(())
}

/// The fixture's phone signed the deletion, and its one relay starts the retention period when it migrates its store.
#[test]
fn a_deletion_of_version_0_1_erases_its_text_after_the_migration() -> Result<()> {
    let fixture = Fixture::copy()?;
    let (mut device, mut relay) = (fixture.create_device(), fixture.create_relay());
    let has_text = |directory: &Path| tangle_harness::has_text_on_disk(directory, "\u{1}deleted");
    assert!(has_text(&device.data_directory));
    device.start_with(&["--offline"])?;
    relay.start()?;
    fixture.harness.wait_until("the device erases", CONVERGENCE_TIMEOUT, || Ok(!has_text(&device.data_directory)))?;
    relay.process.terminate()?;
    assert!(has_text(&relay.data_directory));
    relay.configure("[limits]\nretention_seconds = 1")?;
    relay.start()?;
    fixture.harness.wait_until("the relay erases", CONVERGENCE_TIMEOUT, || Ok(!has_text(&relay.data_directory)))
}
