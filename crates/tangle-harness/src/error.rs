use std::fmt;
use std::time::Duration;

pub type Result<T> = std::result::Result<T, Error>;

#[derive(thiserror::Error)]
pub enum Error {
    #[error("{0}")]
    Io(#[from] std::io::Error),
    #[error("`{command}` failed ({status}):\n{stderr}")]
    CommandFailed { command: String, status: std::process::ExitStatus, stderr: String },
    #[error("{request} failed: {cause}")]
    Transport { request: String, cause: Box<ureq::Error> },
    #[error("{request} returned {status}: {body}")]
    Status { request: String, status: u16, body: String },
    #[error("unexpected JSON from {origin}: {cause}: {text}")]
    Json { origin: String, cause: serde_json::Error, text: String },
    #[error("timed out after {timeout:?} waiting until {description}\n{details}")]
    Timeout { description: String, timeout: Duration, details: String },
    #[error("the harness was cancelled")]
    Cancelled,
    #[error("{0}")]
    UnexpectedState(String),
}

impl Error {
    /// Returns the status of an HTTP error response.
    pub fn get_status(&self) -> Option<u16> {
        match self {
            Self::Status { status, .. } => Some(*status),
            _ => None,
        }
    }
}

/// A failed test prints its error with `Debug`, and the logs in it must keep their line breaks.
impl fmt::Debug for Error {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

pub(crate) fn parse_json<T: serde::de::DeserializeOwned>(origin: &str, text: &str) -> Result<T> {
    serde_json::from_str(text).map_err(|cause| Error::Json {
        origin: origin.to_owned(),
        cause,
        text: text.chars().take(1000).collect(),
    })
}

/// Returns the string `field` of a JSON object.
pub(crate) fn get_string(value: &serde_json::Value, field: &str) -> Result<String> {
    let text = value[field].as_str().map(str::to_owned);
    text.ok_or_else(|| Error::UnexpectedState(format!("expected a string in field `{field}` of {value}")))
}
