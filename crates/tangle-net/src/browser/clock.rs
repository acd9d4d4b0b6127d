//! A worker's clocks and timers.

use std::time::Duration;

use gloo_timers::future::TimeoutFuture;
use send_wrapper::SendWrapper;
use tangle_sync::Time;
use wasm_bindgen::prelude::wasm_bindgen;

#[wasm_bindgen]
extern "C" {
    #[wasm_bindgen(js_namespace = performance, js_name = now)]
    fn get_monotonic_ms() -> f64;
}

pub(super) fn get_monotonic_time() -> Duration {
    Duration::from_secs_f64(get_monotonic_ms() / 1e3)
}

/// Returns the time as the event loop passes it to its node.
///
/// `performance.now` stops while a phone sleeps. So whatever the wall clock gains on it counts as monotonic time too.
pub fn get_time() -> Time {
    thread_local! {
        /// The wall clock's lead at the previous call, and the sum of its large gains, in ms.
        static SLEEP_STATE: std::cell::Cell<(f64, f64)> = const { std::cell::Cell::new((f64::INFINITY, 0.0)) };
    }
    const MIN_SLEEP_MS: f64 = 1000.0;
    let ((previous_lead_ms, mut sleep_ms), unix_ms, monotonic_ms) =
        (SLEEP_STATE.get(), js_sys::Date::now(), get_monotonic_ms());
    let lead_ms = unix_ms - monotonic_ms;
    if lead_ms - previous_lead_ms >= MIN_SLEEP_MS {
        sleep_ms += lead_ms - previous_lead_ms;
    }
    SLEEP_STATE.set((lead_ms, sleep_ms));
    Time { monotonic: Duration::from_secs_f64((monotonic_ms + sleep_ms) / 1e3), unix_ms: unix_ms as u64 }
}

/// Like `tokio::time::sleep`, for at most 24 days.
pub fn sleep(duration: Duration) -> impl Future<Output = ()> + Send {
    SendWrapper::new(TimeoutFuture::new(duration.as_micros().div_ceil(1000).min(i32::MAX as u128) as u32))
}
