//! The memory allocator, and its huge pages.

use std::os::unix::process::CommandExt;
use std::process::Command;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const HUGE_PAGE_VARIABLE: &str = "MIMALLOC_ALLOW_THP";

/// Replaces this process by one with transparent huge pages, unless the environment has chosen already. The allocator
/// reads that setting before `main`. A relay's graphs exceed what the TLB covers (journal/ingest.md).
pub fn restart_with_huge_pages() {
    #[cfg(target_os = "linux")]
    if std::env::var_os(HUGE_PAGE_VARIABLE).is_none()
        && let Ok(program) = std::env::current_exe()
        // The allocator has disabled them, which outlasts `exec`.
        && rustix::thread::disable_transparent_huge_pages(false).is_ok()
    {
        let error = Command::new(program).args(std::env::args_os().skip(1)).env(HUGE_PAGE_VARIABLE, "2").exec();
        tracing::warn!(%error, "cannot restart with huge pages");
    }
}
