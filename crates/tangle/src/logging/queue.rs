//! Writes the log on a thread of its own, so that a service never waits for the reader of its stderr.

use std::io::Write;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{self, Sender};
use std::time::Duration;

use super::LogFormat;

/// Lines are dropped while this many bytes wait.
const MAX_QUEUED_BYTES: usize = 4 << 20;
const EXIT_TIMEOUT: Duration = Duration::from_secs(1);

enum Entry {
    Line(Vec<u8>),
    /// Dropping the sender reports that all earlier lines are written.
    Barrier(Sender<()>),
}

#[derive(Default)]
struct Counts {
    queued_bytes: AtomicUsize,
    dropped_lines: AtomicUsize,
}

pub struct LogQueue {
    entries: Sender<Entry>,
    counts: Arc<Counts>,
}

impl LogQueue {
    pub fn start(format: LogFormat) -> Self {
        let ((entries, receiver), counts) = (mpsc::channel(), Arc::<Counts>::default());
        let queue = Self { entries, counts: counts.clone() };
        let write_line = move |mut line: Vec<u8>| {
            counts.queued_bytes.fetch_sub(line.len(), Ordering::Relaxed);
            if let count @ 1.. = counts.dropped_lines.swap(0, Ordering::Relaxed) {
                let message = format!("dropped {count} log lines because stderr was not read");
                let _ = match format {
                    LogFormat::Text => writeln!(line, "{message}"),
                    LogFormat::Json => writeln!(line, r#"{{"level":"WARN","fields":{{"message":"{message}"}}}}"#),
                };
            }
            let _ = std::io::stderr().write_all(&line);
        };
        std::thread::spawn(move || {
            receiver.into_iter().for_each(|entry| match entry {
                Entry::Line(line) => write_line(line),
                Entry::Barrier(sender) => drop(sender),
            });
        });
        queue
    }

    pub fn wait_until_written(&self) {
        let (sender, receiver) = mpsc::channel();
        let _ = self.entries.send(Entry::Barrier(sender));
        let _ = receiver.recv_timeout(EXIT_TIMEOUT);
    }
}

/// The formatter writes each event with one call.
impl Write for &LogQueue {
    fn write(&mut self, line: &[u8]) -> std::io::Result<usize> {
        if self.counts.queued_bytes.load(Ordering::Relaxed) < MAX_QUEUED_BYTES {
            self.counts.queued_bytes.fetch_add(line.len(), Ordering::Relaxed);
            let _ = self.entries.send(Entry::Line(line.to_vec()));
        } else {
            self.counts.dropped_lines.fetch_add(1, Ordering::Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}
