//! Small runs of the benchmarks with history. They fail on a missing post or an unequal digest, and assert no latency.

use std::path::Path;

use crate::support::run_lab;

#[test]
fn a_relay_with_history_serves_every_reconnect_and_saves_every_post() {
    let flags = "bench aged-relay --json --feed-count 100 --person-count 3000 --day-count 0.1 --duration-s 2 --connection-count 10";
    let report = run_lab(Path::new("."), flags);
    assert_eq!([&report["publish_to_saved"]["count"], &report["reconnect"]["count"]], [150, 10]);
}
