//! The owner of a temporary directory and of every process in it.

use std::ffi::OsStr;
use std::fmt::Write;
use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use tempfile::TempDir;

use crate::watchdog::Watchdog;
use crate::{CommandOutput, Error, Invocation, Process, Result};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const LOG_TAIL_LINE_COUNT: usize = 12;
const MAX_REPORTED_LOG_COUNT: usize = 24;

/// Cheap to clone. When the last clone and the last process are dropped, the directory is deleted, unless
/// `TANGLE_HARNESS_KEEP` is set.
#[derive(Clone)]
pub struct Harness {
    shared: Arc<Shared>,
}

struct Shared {
    binary: PathBuf,
    path_count: AtomicUsize,
    is_cancelled: AtomicBool,
    // Declared before `directory`, so that the processes end before their files go.
    watchdog: Watchdog,
    directory: TempDir,
}

impl Harness {
    /// `binary` is the path of `tangle`. The directory is created in `TMPDIR`.
    pub fn new(binary: impl Into<PathBuf>) -> Result<Self> {
        let is_kept = std::env::var_os("TANGLE_HARNESS_KEEP").is_some();
        let directory = tempfile::Builder::new()
            .prefix("tangle-")
            .permissions(Permissions::from_mode(0o700))
            .disable_cleanup(is_kept)
            .tempdir()?;
        if is_kept {
            eprintln!("keeping {}", directory.path().display());
        }
        let (binary, watchdog) = (binary.into(), Watchdog::start()?);
        Ok(Self {
            shared: Arc::new(Shared {
                binary,
                path_count: AtomicUsize::new(0),
                is_cancelled: AtomicBool::new(false),
                watchdog,
                directory,
            }),
        })
    }

    pub fn get_directory(&self) -> &Path {
        self.shared.directory.path()
    }

    /// Returns an unused path in the directory, named after `name`.
    pub fn allocate_path(&self, name: &str) -> PathBuf {
        let index = self.shared.path_count.fetch_add(1, Ordering::Relaxed);
        let name = name.replace(|character: char| !character.is_alphanumeric(), "-");
        self.get_directory().join(format!("{index:03}-{name:.40}"))
    }

    /// Creates a process that is not running yet.
    pub fn create_process(&self, name: &str, invocation: Invocation) -> Process {
        Process::new(self, name, invocation)
    }

    pub fn spawn_process(&self, name: &str, invocation: Invocation) -> Result<Process> {
        let mut process = self.create_process(name, invocation);
        process.spawn()?;
        Ok(process)
    }

    /// Runs a command to its end. A non-zero exit code is not an error here.
    pub fn run_command(&self, invocation: Invocation) -> Result<CommandOutput> {
        self.spawn_process("command", invocation)?.wait_for_exit()
    }

    /// Creates a command for any program. Its process ends with the harness, and a `tangle` in it stays on loopback
    /// and away from the user's own data directory.
    pub fn create_program_command(&self, program: impl AsRef<OsStr>) -> Command {
        let mut command = Command::new(program);
        command.env("TANGLE_DATA_DIR", self.get_directory().join("default"));
        command.env("TANGLE_LISTEN", "127.0.0.1:0").env("TANGLE_NO_DISCOVERY", "true");
        command.env_remove("TANGLE_OFFLINE");
        self.shared.watchdog.adopt_command(&mut command);
        command
    }

    /// Creates a command for the binary, behind `prefix`.
    pub fn create_command(&self, prefix: &[String]) -> Command {
        let Some((program, arguments)) = prefix.split_first() else {
            return self.create_program_command(&self.shared.binary);
        };
        let mut command = self.create_program_command(program);
        command.args(arguments).arg(&self.shared.binary);
        command
    }

    /// Kills every process, from any thread. Later starts and waits fail at once.
    pub fn cancel(&self) {
        self.shared.is_cancelled.store(true, Ordering::SeqCst);
        self.shared.watchdog.kill_group();
    }

    pub(crate) fn check_not_cancelled(&self) -> Result<()> {
        if self.shared.is_cancelled.load(Ordering::SeqCst) { Err(Error::Cancelled) } else { Ok(()) }
    }

    /// Polls `check` until it returns true. An error counts as false. A timeout reports the last error and the logs.
    pub fn wait_until(
        &self,
        description: &str,
        timeout: Duration,
        mut check: impl FnMut() -> Result<bool>,
    ) -> Result<()> {
        self.wait_for_value(description, timeout, || Ok(check()?.then_some(())))
    }

    /// Like [`Self::wait_until`], for a `poll` that returns a value.
    pub fn wait_for_value<T>(
        &self,
        description: &str,
        timeout: Duration,
        mut poll: impl FnMut() -> Result<Option<T>>,
    ) -> Result<T> {
        let deadline = Instant::now() + timeout;
        loop {
            self.check_not_cancelled()?;
            let last_error = match poll() {
                Ok(Some(value)) => return Ok(value),
                Ok(None) => String::new(),
                Err(error) => format!("last attempt: {error}\n"),
            };
            if Instant::now() > deadline {
                let details = last_error + &self.format_logs();
                return Err(Error::Timeout { description: description.to_owned(), timeout, details });
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// Returns the last lines of each process's log.
    pub fn format_logs(&self) -> String {
        format_log_tails(self.get_directory())
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("{}", format_log_tails(self.directory.path()));
        }
    }
}

fn format_log_tails(directory: &Path) -> String {
    let entries = std::fs::read_dir(directory).into_iter().flatten().flatten();
    let mut paths: Vec<_> = entries.map(|entry| entry.path()).collect();
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "log"));
    paths.sort();
    let logs = paths.iter().filter_map(|path| Some((path, std::fs::read(path).ok().filter(|log| !log.is_empty())?)));
    let mut text = String::new();
    for (path, log) in logs.take(MAX_REPORTED_LOG_COUNT) {
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<_> = log.lines().collect();
        let tail = lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n");
        let _ = writeln!(text, "--- {}\n{tail}", path.display());
    }
    text
}
