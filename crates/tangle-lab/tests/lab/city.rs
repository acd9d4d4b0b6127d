//! `bench city` on a few real processes. Only its checks are asserted, no latency.

use std::path::Path;

use crate::support::run_lab;

#[test]
fn every_follower_gets_every_post_despite_races_a_theft_and_a_killed_relay() {
    let flags = "bench city --json --relays 3 --devices 6 --feeds 12 --feeds-per-device 6 --posts-per-second 20 \
        --duration-s 5 --online-s 2 --offline-s 1 --races-per-second 2 --backlog-posts 100 --round-trip-ms 10 \
        --fault kill:1:2:1 --stolen-laptops 1 --revocation-s 3 --history-kb 200 --history-file history.jsonl";
    let directory = tempfile::tempdir().unwrap();
    let run_command = |flags| run_lab(directory.path(), flags);
    let (report, verdict) = (run_command(flags), run_command("check --json history.jsonl"));
    for check in ["saved_posts_survive", "convergence", "shown_posts_are_valid", "labels", "events"] {
        assert!(verdict["assertion_counts"][check].as_u64() > Some(0), "{check}: {verdict}");
    }
    assert!(report["stolen_laptops"][0]["accepted_count"].as_u64() > Some(0), "{report}");
    assert_eq!(verdict["counts"]["revoked_devices"], 1);
    assert_eq!(report["delivery_count"], report["plan"]["delivery_count"]);
    for count in ["delivery_count", "race_count", "reconnect_count"] {
        assert!(report["plan"][count].as_u64().unwrap() > 0, "{count}");
    }
    // The proxy passes only TCP, so its handshake and the sync take a round trip each.
    assert!(report["reconnect_to_current"]["p50_ms"].as_f64().unwrap() >= 20.0, "{report}");
}

#[test]
fn emulated_devices_on_three_hosts_get_every_post_once_despite_a_wiped_relay_and_an_outage() {
    // The test's ports are fixed, so its loopback address is the process's own.
    let [_, high, middle, low] = std::process::id().to_be_bytes();
    let ip = format!("127.{}.{middle}.{low}", high | 128);
    let flags = format!(
        "bench city --json --hosts {ip},{ip},{ip} --listen-ip {ip} --relay-hosts 1 --relays 4 --devices 2 --feeds 2 \
        --posts-per-second 5 --people 60 --people-per-process 30 --emulated-posts-per-second 40 --background-percent 50 \
        --emulated-reconnects-per-second 10 --history-posts-per-feed 10 --duration-s 4 --fault wipe:1:1:1 --fault carrier:1:1:0.3"
    );
    let run_host = |index| run_lab(Path::new("."), &format!("{flags} --host-index {index}"));
    let report = std::thread::scope(|scope| {
        for index in [1, 2] {
            scope.spawn(move || run_host(index));
        }
        run_host(0)
    });
    let emulated = &report["emulated"];
    assert_eq!([&report["host_count"], &emulated["person_count"], &emulated["key_count"]], [3, 60, 240]);
    assert_eq!(emulated["publish_to_saved"]["count"], emulated["counts"]["upload_count"]);
    for name in ["reconnect_to_current", "return_to_current", "publish_to_shown", "publish_to_shown_background"] {
        assert!(emulated[name]["max_ms"].is_f64(), "{name}: {}", emulated[name]);
    }
    for name in ["missed_post_count", "disconnect_count"] {
        assert!(emulated["counts"][name].as_u64() > Some(0), "{name}: {}", emulated["counts"]);
    }
}
