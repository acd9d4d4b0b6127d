//! What the test modules share.

use std::time::Duration;

use tangle_harness::Harness;

/// The promised time from a reconnect or a healed network until peers agree.
pub const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(10);

pub fn create_harness() -> tangle_harness::Result<Harness> {
    Harness::new(env!("CARGO_BIN_EXE_tangle"))
}
