//! `bench city` on a few real processes. Only its checks are asserted, no latency.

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
