//! Errors as the user sees them: the cause, and the next step.

mod hints;

use std::io::{IsTerminal, Write};
use std::process::ExitCode;

pub use self::hints::find_hint;
use crate::output::{self, Palette, escape_text};

/// An error with the next step for the user.
#[derive(Debug, thiserror::Error)]
#[error("{cause:#}")]
struct HintedError {
    cause: anyhow::Error,
    hint: String,
}

/// A problem that the API has returned.
#[derive(Debug, thiserror::Error)]
#[error("{detail}")]
pub struct ApiProblem {
    pub cause: String,
    pub detail: String,
}

/// Tells whether `error` is an [`ApiProblem`] with the identifier `cause`.
pub fn has_api_cause(error: &anyhow::Error, cause: &str) -> bool {
    let error = error.downcast_ref::<HintedError>().map_or(error, |hinted| &hinted.cause);
    error.downcast_ref::<ApiProblem>().is_some_and(|problem| problem.cause == cause)
}

/// The reader of stdout has gone, as in `tangle log | head`.
#[derive(Debug, thiserror::Error)]
#[error("stdout is closed")]
pub struct ClosedPipe;

/// Creates an error from its cause and the next step.
pub fn create_error(cause: impl Into<String>, hint: impl Into<String>) -> anyhow::Error {
    HintedError { cause: anyhow::Error::msg(cause.into()), hint: hint.into() }.into()
}

pub trait WithHint<T> {
    /// Adds the next step to an error.
    fn with_hint(self, hint: impl Into<String>) -> anyhow::Result<T>;
}

impl<T, E: Into<anyhow::Error>> WithHint<T> for Result<T, E> {
    fn with_hint(self, hint: impl Into<String>) -> anyhow::Result<T> {
        self.map_err(|error| HintedError { cause: error.into(), hint: hint.into() }.into())
    }
}

/// Prints `error` to stderr and returns the exit code for it.
pub fn report_error(error: &anyhow::Error, is_json: bool) -> ExitCode {
    if error.is::<ClosedPipe>() {
        return ExitCode::SUCCESS;
    }
    let message = format!("{error:#}");
    let hint = error.chain().find_map(|cause| cause.downcast_ref::<HintedError>()).map(|error| error.hint.as_str());
    let hint = hint.or_else(|| find_hint(error.downcast_ref::<tangle_device::Error>()?.get_cause(), &message));
    if is_json {
        print_json_error(&message, hint);
    } else {
        let palette = Palette::new(std::io::stderr().is_terminal());
        output::print_to_stderr(&format!("{} {}", palette.paint_error("error:"), escape_text(&message)));
        if let Some(hint) = hint {
            output::print_to_stderr(&format!("{} {}", palette.paint_strong("hint:"), escape_text(hint)));
        }
    }
    ExitCode::FAILURE
}

pub fn print_json_error(message: &str, hint: Option<&str>) {
    let _ = writeln!(std::io::stderr(), "{}", serde_json::json!({ "error": message, "hint": hint }));
}
