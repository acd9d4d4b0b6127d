//! Lets the event loop wait for its sockets and timers inside a Tokio runtime.

use std::io;
use std::pin::Pin;
use std::task::Poll;
use std::time::Duration;

use mio::Registry;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::time::{Instant, Sleep};

/// The timer of a loop that has no timeout.
const MAX_WAIT_TIME: Duration = Duration::from_secs(3600);

pub(crate) struct RuntimeWaiter {
    /// The loop's poll descriptor, which is readable while it has events.
    poll: AsyncFd<Registry>,
    timer: Pin<Box<Sleep>>,
}

impl RuntimeWaiter {
    pub fn new(registry: &Registry) -> io::Result<Self> {
        #[allow(deprecated, reason = "unsound only for a value that does not own its descriptor, as this one does")]
        let poll = AsyncFd::with_interest(registry.try_clone()?, Interest::READABLE)?;
        Ok(Self { poll, timer: Box::pin(tokio::time::sleep(MAX_WAIT_TIME)) })
    }

    /// Returns when the poll descriptor has new events or `timeout` has passed. The caller must then read all events.
    pub async fn wait_for_events(&mut self, timeout: Option<Duration>) -> io::Result<()> {
        if timeout == Some(Duration::ZERO) {
            tokio::task::yield_now().await;
            return Ok(());
        }
        self.timer.as_mut().reset(Instant::now() + timeout.map_or(MAX_WAIT_TIME, |time| time.min(MAX_WAIT_TIME)));
        std::future::poll_fn(|context| match self.poll.poll_read_ready(context) {
            Poll::Ready(result) => Poll::Ready(result.map(|mut guard| guard.clear_ready())),
            Poll::Pending => self.timer.as_mut().poll(context).map(Ok),
        })
        .await
    }
}
