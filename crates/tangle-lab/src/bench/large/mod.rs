//! Benchmarks of devices with large stores, on real processes.

pub mod disk_use;
mod fixture;
mod floors;
mod live;
pub mod new_device;
mod operation_list;
pub mod operations;

pub use fixture::create_texts;
pub use live::measure_live_latency;
