//! Commands on a device whose disk is full or damaged, or that is killed.

use std::io::Write;
use std::path::Path;
use std::process::{Command, Stdio};

use serde_json::{Value, json};
use tangle_harness::{Error, Result};

use crate::support::{CONVERGENCE_TIMEOUT, FeedFixture, assert_contains, copy_directory, create_harness};

/// Runs the commands on a full copy of the data directory `$1` at `$2`, and then with free space again.
const FULL_DISK_SCRIPT: &str = r#"
set -eu
mount -t tmpfs -o size=16m tmpfs "$2"
cp -a "$1" "$2/device"
export TANGLE_DATA_DIR=$2/device
cat /dev/zero >"$2/filler" || true
for size in 4000 1; do
  while "$0" post Other "$(printf "%0${size}d" 0)" >/dev/null; do :; done
done
"$0" log Garden
"$0" export "$3"
"$0" feed unfollow Garden
echo "full: $("$0" feed list | grep -c Garden)"
rm "$2/filler"
"$0" post Other again
echo "free: $("$0" feed list | grep -c Garden) $(ls "$2/device" | grep -c unfollow)"
"#;

#[test]
fn log_export_and_unfollow_work_on_a_full_disk() -> Result<()> {
    let harness = create_harness()?;
    let (mount_point, export) = (harness.allocate_path("disk"), harness.allocate_path("export"));
    std::fs::create_dir(&mount_point)?;
    let create_command = || {
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--mount"]);
        command
    };
    if !create_command()
        .args(["mount", "-t", "tmpfs", "tmpfs"])
        .arg(&mount_point)
        .status()
        .is_ok_and(|status| status.success())
    {
        return Ok(writeln!(std::io::stderr(), "skipped the full disk: it needs unprivileged mount namespaces")?);
    }
    let (mut phone, other) = (harness.start_person("Wu Lin", None)?, harness.start_person("Zhao Min", None)?);
    let feed = other.api.create_feed("Garden", false)?;
    other.api.add_member(&feed, &phone.api, "reader")?;
    other.api.publish(&feed, "an unread post")?;
    phone.api.sync_with(&other.api)?;
    let other_feed = phone.api.create_feed("Other", false)?;
    phone.process.terminate()?;

    let arguments = ["sh", "-c", FULL_DISK_SCRIPT, env!("CARGO_BIN_EXE_tangle")];
    let output = create_command().args(arguments).args([&phone.data_directory, &mount_point, &export]).output()?;
    assert!(output.status.success(), "{output:?}");
    assert_contains(&String::from_utf8_lossy(&output.stderr), "No space left");
    for expected in ["an unread post", "Unfollowed Garden", "full: 0", "free: 0 0"] {
        assert_contains(&String::from_utf8_lossy(&output.stdout), expected);
    }
    other.run_json(&["import", export.to_str().unwrap()])?;
    other.api.get_feed(&other_feed).map(drop)
}

#[test]
fn a_change_that_fails_with_500_never_takes_effect() -> Result<()> {
    let harness = create_harness()?;
    let (mut phone, other) = (harness.start_person("Wu Lin", None)?, harness.start_person("Zhao Min", None)?);
    let (feed, other_feed) = (other.api.create_feed("Garden", true)?, other.api.create_feed("Kitchen", true)?);
    phone.api.follow_feed(&feed)?;
    phone.api.sync_with(&other.api)?;
    let own_feed = phone.api.create_feed("Notes", true)?;
    phone.process.terminate()?;
    phone.process.invocation.prefix = ["sh", "-c", "trap '' XFSZ; exec \"$@\"", "sh"].map(String::from).into();
    phone.start()?;
    let pid = rustix::process::Pid::from_raw(phone.process.get_pid().unwrap() as i32);
    let set_file_size_limit = |current| {
        let limit = rustix::process::Rlimit { current, maximum: None };
        rustix::process::prlimit(pid, rustix::process::Resource::Fsize, limit).unwrap();
    };
    let send_failing_request = |method, path: &str, body| match phone.api.call::<Value>(method, path, body) {
        Err(Error::Status { status, .. }) => status,
        result => panic!("expected an error status for {method} {path}, got {result:?}"),
    };
    let read_state = || -> Result<_> {
        let feeds = Vec::from_iter(phone.api.list_feeds()?.into_iter().map(|feed| feed.id));
        let is_muted = phone.api.get::<Value>(&format!("/v1/feeds/{own_feed}"))?["is_muted"].clone();
        Ok((feeds, is_muted, phone.api.get::<Value>("/v1/storage")?["budget_bytes"].clone()))
    };
    let expected_state = read_state()?;

    set_file_size_limit(Some(0));
    // The publish is the first commit that fails, unless one in the background precedes it.
    let publish_status = send_failing_request("POST", &format!("/v1/feeds/{own_feed}/posts"), json!({"text": "text"}));
    assert!([500, 504].contains(&publish_status), "unexpected publish_status {publish_status}");
    for (method, path, body) in [
        ("POST", format!("/v1/feeds/{feed}/leave"), Value::Null),
        ("PUT", format!("/v1/feeds/{other_feed}/subscription"), Value::Null),
        ("PATCH", format!("/v1/feeds/{own_feed}"), json!({"is_muted": true})),
        ("PATCH", "/v1/storage".to_owned(), json!({"budget_bytes": 1 << 30})),
    ] {
        assert_eq!(send_failing_request(method, &path, body), 500, "{method} {path}");
    }
    set_file_size_limit(None);
    harness.wait_until("a commit succeeds", CONVERGENCE_TIMEOUT, || {
        Ok(phone.api.call::<Value>("PATCH", "/v1/storage", json!({})).is_ok())
    })?;
    assert_eq!(read_state()?, expected_state);
    assert_eq!(phone.api.list_posts(&own_feed)?.len(), usize::from(publish_status == 504));
    Ok(())
}

#[test]
fn damage_to_the_start_of_the_log_is_reported_and_repaired() -> Result<()> {
    let harness = create_harness()?;
    let network = harness.start_network(3)?;
    let mut phone = harness.create_device("phone");
    phone.init_identity("Wu Lin", Some(&network))?;
    phone.run_json(&["feed", "create", "Garden"])?;
    phone.run_json(&["post", "Garden", "text"])?;
    phone.run_json(&["sync"])?;
    let (backup, export) = (harness.allocate_path("backup"), harness.allocate_path("export"));
    copy_directory(&phone.data_directory, &backup);
    assert_contains(&phone.run_command(&["doctor"])?.stdout, "all intact");
    let (mut unreported_offsets, mut unrepaired_offsets) = (Vec::new(), Vec::new());
    // Offsets 3 and 9 are in the first record's marker and checksum.
    for offset in [3, 9].into_iter().chain((20..2048).step_by(230)) {
        phone.wipe()?;
        copy_directory(&backup, &phone.data_directory);
        let segment = phone.data_directory.join("store/00000001.log");
        let mut bytes = std::fs::read(&segment)?;
        bytes[offset] ^= 4;
        std::fs::write(&segment, &bytes)?;
        let first_report = phone.run_command(&["doctor"])?.stdout;
        phone.run_json(&["sync"])?;
        phone.run_json(&["export", "--force", export.to_str().unwrap()])?;
        assert_eq!(phone.run_json(&["log", "Garden"])?["posts"][0]["text"], "text");
        if std::fs::read(&segment).is_ok_and(|current| current.starts_with(&bytes[..=offset])) {
            unrepaired_offsets.push(offset);
        }
        if !first_report.contains("damaged") || !phone.run_command(&["doctor"])?.stdout.contains("damaged") {
            unreported_offsets.push(offset);
        }
    }
    assert_eq!((unreported_offsets, unrepaired_offsets), (vec![], vec![]), "unreported and unrepaired offsets");
    Ok(())
}

fn list_file_names(directory: &Path) -> Vec<std::ffi::OsString> {
    let mut names: Vec<_> = std::fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().file_name()).collect();
    names.sort();
    names
}

#[test]
fn a_killed_import_leaves_no_file() -> Result<()> {
    let harness = create_harness()?;
    let mut phone = harness.create_device("phone");
    phone.init_identity("Wu Lin", None)?;
    let expected = list_file_names(&phone.data_directory);
    let mut command = harness.create_command(&[]);
    let mut import =
        command.args(["import", "-", "--data-dir"]).arg(&phone.data_directory).stdin(Stdio::piped()).spawn()?;
    // This exceeds a pipe's capacity, so the command is storing its input when the write returns.
    import.stdin.as_mut().unwrap().write_all(&vec![0; 4 << 20])?;
    import.kill()?;
    import.wait()?;
    assert_eq!(list_file_names(&phone.data_directory), expected);
    Ok(())
}

#[test]
fn leaving_a_feed_frees_its_space() -> Result<()> {
    let mut fixture = FeedFixture::start(3)?;
    for batch in 0..5 {
        let texts = Vec::from_iter((0..1000).map(|index| format!("{batch} {index} {:x}", rand::random::<u128>())));
        fixture.phone.api.publish_batch(&fixture.feed, &texts)?;
    }
    fixture.wait_until_converged()?;
    let member = &mut fixture.member_phone;
    member.process.terminate()?;
    let measure_store = || -> u64 {
        let files = std::fs::read_dir(member.data_directory.join("store")).unwrap();
        files.map(|file| file.unwrap().metadata().unwrap().len()).sum()
    };
    let initial_bytes = measure_store();
    member.run_json(&["feed", "leave", "Garden"])?;
    fixture.harness.wait_until("the store shrinks to a fifth", CONVERGENCE_TIMEOUT, || {
        eprintln!("{} of {initial_bytes} bytes", measure_store());
        Ok(measure_store() < initial_bytes / 5 || member.run_json(&["sync"]).map(|_| false)?)
    })
}

#[test]
fn sync_uploads_the_saved_posts_of_an_unfollowed_feed_that_the_relays_lost() -> Result<()> {
    let harness = create_harness()?;
    let mut network = harness.start_network(3)?;
    let mut phone = harness.create_device("phone");
    phone.init_identity("Wu Lin", Some(&network))?;
    let feed = phone.run_json(&["feed", "create", "Garden", "--public"])?["id"].as_str().unwrap().to_owned();
    phone.run_json(&["post", "Garden", "text", "--wait"])?;
    phone.run_json(&["feed", "unfollow", "Garden"])?;
    network.relays.iter_mut().try_for_each(|relay| relay.wipe())?;
    network.start_relays()?;
    phone.run_json(&["sync"])?;

    let reader = harness.start_person("Zhao Min", Some(&network))?;
    reader.api.follow_feed(&feed)?;
    harness.wait_until("the post is back", CONVERGENCE_TIMEOUT, || Ok(reader.api.get_feed(&feed)?.post_count == 1))
}
