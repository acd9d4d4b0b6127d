//! What differs between a native process and a browser's worker: files, blocking calls, timers and the node's thread.

#[cfg(not(unix))]
mod browser;
#[cfg(unix)]
mod native;

#[cfg(not(unix))]
pub use browser::*;
#[cfg(unix)]
pub use native::*;
