//! The latency of live posts between two daemons while something else runs.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;
use tangle_harness::ApiClient;

use crate::statistics::LatencySummary;

const POST_INTERVAL: Duration = Duration::from_millis(20);
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(10);

/// Posts to `feed` open-loop during `action`, and measures from each scheduled time to the receiver's event.
pub fn measure_live_latency<T>(
    sender: &ApiClient,
    receiver: &ApiClient,
    feed: &str,
    action: impl FnOnce() -> Result<T>,
) -> Result<(T, LatencySummary)> {
    let events = receiver.open_events(Some(&format!("now&feed={feed}")))?;
    let is_done = AtomicBool::new(false);
    let (result, scheduled_times) = std::thread::scope(|scope| {
        let scheduler = scope.spawn(|| {
            let (mut time, mut requests) = (Instant::now(), Vec::new());
            while !is_done.load(Ordering::Relaxed) {
                requests.push(scope.spawn(move || Ok((sender.publish(feed, "live")?.id, time))));
                time += POST_INTERVAL;
                std::thread::sleep(time.saturating_duration_since(Instant::now()));
            }
            let results = requests.into_iter().map(|request| request.join().expect("a request does not panic"));
            results.collect::<Result<HashMap<String, Instant>>>()
        });
        let result = action();
        is_done.store(true, Ordering::Relaxed);
        (result, scheduler.join().expect("the scheduler does not panic"))
    });
    let (result, mut scheduled_times, mut samples) = (result?, scheduled_times?, Vec::new());
    while !scheduled_times.is_empty()
        && let Some(event) = events.receive_event(DELIVERY_TIMEOUT)?
    {
        let time = event.parse_post()?.and_then(|post| scheduled_times.remove(&post.id));
        samples.extend(time.map(|time| (event.received_at - time).as_secs_f64() * 1e3));
    }
    samples.extend(scheduled_times.iter().map(|_| f64::INFINITY));
    Ok((result, LatencySummary::from_samples(&mut samples)))
}
