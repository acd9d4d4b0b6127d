//! A relay's configuration file.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tangle_core::{IdentityId, ProvisionalCertificate, PublicKey, SecretKey, SignedRoster};

use crate::first_start::{FIRST_START_TOKEN, has_first_start_token};
use crate::limits::RelayLimits;
use crate::options::RelayOptions;

/// The version of the configuration file and of the operator's files.
pub(crate) const FILE_FORMAT_VERSION: u32 = 1;
const MIN_PEER_TIMEOUT_MS: u64 = 200;

pub(crate) const TEMPLATE_HEAD: &str = "\
# The configuration of one tangle relay; see docs/operations/. It contains the relay's secret key.
# Add top-level settings here, above the first table:
#   listen_address = \"0.0.0.0:7400\"
#   metrics_address = \"127.0.0.1:9400\"
#   allowed_identities = [\"IDENTITY\"]
";

#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("cannot read {}: {cause}", path.display())]
    Read { path: PathBuf, cause: std::io::Error },
    #[error("cannot write {}: {cause}", path.display())]
    Write { path: PathBuf, cause: std::io::Error },
    #[error("{} is invalid: {message}", path.display())]
    Invalid { path: PathBuf, message: String },
}

/// The contents of `relay-N.toml`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RelayConfig {
    pub format_version: u32,
    pub secret_key: SecretKey,
    /// The ticket whose relays supply `signed_roster` at the first start of a file from `tangle relay init`.
    pub network: Option<String>,
    /// Whether the file has the first-start token, which says that this relay has never run.
    #[serde(skip)]
    pub is_first_start: bool,
    /// By default, the port of the relay's roster address, on all interfaces unless that address is a loopback one.
    pub listen_address: Option<String>,
    /// Where `/metrics`, `/healthz` and `/readyz` are served; nowhere by default.
    pub metrics_address: Option<String>,
    pub allowed_identities: Option<BTreeSet<IdentityId>>,
    pub link_timeout_ms: Option<u64>,
    pub anti_entropy_interval_seconds: Option<u64>,
    pub substitute_delay_seconds: Option<u64>,
    pub use_shards: Option<bool>,
    /// The origins of the push services that the relay may call. `*.` stands for any subdomain.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub push_origins: Vec<String>,
    /// A `mailto:` or `https:` URL at which push services reach the operator.
    pub push_contact: Option<String>,
    pub push_interval_seconds: Option<u64>,
    #[serde(default, skip_serializing)]
    pub limits: RelayLimits,
    /// The addresses, such as private ones, at which this relay dials others instead of those in the roster.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub peer_addresses: BTreeMap<PublicKey, String>,
    /// Lets the relay forward posts until a roster lists it.
    pub provisional_certificate: Option<ProvisionalCertificate>,
    /// The roster to start with. Newer ones are kept in the data directory.
    pub signed_roster: SignedRoster,
}

impl RelayConfig {
    pub fn new(secret_key: SecretKey, signed_roster: SignedRoster) -> Self {
        Self {
            format_version: FILE_FORMAT_VERSION,
            secret_key,
            network: None,
            is_first_start: true,
            listen_address: None,
            metrics_address: None,
            allowed_identities: None,
            link_timeout_ms: None,
            anti_entropy_interval_seconds: None,
            substitute_delay_seconds: None,
            use_shards: None,
            push_origins: Vec::new(),
            push_contact: None,
            push_interval_seconds: None,
            limits: RelayLimits::default(),
            peer_addresses: BTreeMap::new(),
            provisional_certificate: None,
            signed_roster,
        }
    }

    /// Reads and validates the file.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let config = Self { is_first_start: has_first_start_token(path), ..read_toml(path)? };
        config.validate().map_err(|message| ConfigError::Invalid { path: path.to_owned(), message })?;
        Ok(config)
    }

    /// Writes a new relay's file, with mode 0600. The limits are left to their defaults.
    pub fn save(&self, path: &Path) -> Result<(), ConfigError> {
        write_toml(path, &[TEMPLATE_HEAD, if self.is_first_start { FIRST_START_TOKEN } else { "" }].concat(), self)
    }

    fn validate(&self) -> Result<(), String> {
        let roster = self.signed_roster.verify(&self.signed_roster.operator_key).map_err(|error| error.to_string())?;
        let key = self.secret_key.public_key();
        if roster.find_relay(&key).is_none() {
            return Err(format!("signed_roster does not list the relay's key {key}"));
        }
        if self.link_timeout_ms.is_some_and(|timeout| timeout < MIN_PEER_TIMEOUT_MS) {
            return Err(format!("link_timeout_ms must be at least {MIN_PEER_TIMEOUT_MS}"));
        }
        let is_origin = |text: &&String| {
            let host = text.strip_prefix("https://").or_else(|| text.strip_prefix("http://"));
            let host = host.map(|host| host.strip_prefix("*.").unwrap_or(host)).filter(|host| !host.is_empty());
            host.is_some_and(|host| {
                host.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'.' | b'-' | b':'))
            })
        };
        if let Some(text) = self.push_origins.iter().find(|text| !is_origin(text)) {
            return Err(format!(
                "push_origins has {text:?}; expected an origin in lowercase without a path, such as \"https://*.example.com\""
            ));
        }
        if self.push_interval_seconds == Some(0) {
            return Err("push_interval_seconds must be at least 1".to_owned());
        }
        if self.anti_entropy_interval_seconds == Some(0) {
            return Err("anti_entropy_interval_seconds must be at least 1".to_owned());
        }
        Ok(())
    }

    pub fn get_options(&self) -> RelayOptions {
        let defaults = RelayOptions::default();
        let to_duration = |seconds: u64| Duration::from_secs(seconds.min(u32::MAX.into()));
        RelayOptions {
            uses_shards: self.use_shards,
            push_origins: self.push_origins.clone(),
            push_interval: self.push_interval_seconds.map_or(defaults.push_interval, to_duration),
            limits: self.limits.clone(),
            allowed_identities: self.allowed_identities.clone(),
            peer_addresses: self.peer_addresses.clone(),
            provisional_certificate: self.provisional_certificate.clone(),
            peer_timeout: self.link_timeout_ms.map_or(defaults.peer_timeout, Duration::from_millis),
            anti_entropy_interval: self
                .anti_entropy_interval_seconds
                .map_or(defaults.anti_entropy_interval, to_duration),
            substitute_delay: self.substitute_delay_seconds.map_or(defaults.substitute_delay, to_duration),
        }
    }

    /// Returns the `HOST:PORT` to listen on.
    pub fn get_listen_address(&self) -> String {
        let get_default = || {
            let relay = self.signed_roster.roster.find_relay(&self.secret_key.public_key())?;
            let (host, port) = relay.address.rsplit_once(':')?;
            Some(match host.trim_matches(['[', ']']).parse::<IpAddr>() {
                Ok(address) if address.is_loopback() => relay.address.clone(),
                Ok(IpAddr::V4(_)) => format!("0.0.0.0:{port}"),
                Err(_) if host == "localhost" => relay.address.clone(),
                _ => format!("[::]:{port}"),
            })
        };
        self.listen_address.clone().or_else(get_default).unwrap_or_default()
    }
}

/// Reads a TOML file with a `format_version`.
pub(crate) fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T, ConfigError> {
    #[derive(Deserialize)]
    struct Versioned {
        format_version: u32,
    }
    let text = std::fs::read_to_string(path).map_err(|cause| ConfigError::Read { path: path.to_owned(), cause })?;
    let create_error = |message: String| ConfigError::Invalid { path: path.to_owned(), message };
    // The parser's own report quotes the line, which may hold a secret key.
    let describe_error = |error: toml::de::Error| {
        let line =
            error.span().and_then(|span| text.get(..span.start)).map_or(0, |before| before.matches('\n').count());
        create_error(format!("line {}: {}", line + 1, error.message()))
    };
    match toml::from_str::<Versioned>(&text).map_err(describe_error)?.format_version {
        FILE_FORMAT_VERSION => toml::from_str(&text).map_err(describe_error),
        version => {
            Err(create_error(format!("format_version is {version}, but this program supports {FILE_FORMAT_VERSION}")))
        }
    }
}

/// Atomically writes a TOML file with mode 0600.
pub(crate) fn write_toml(path: &Path, comment: &str, value: &impl Serialize) -> Result<(), ConfigError> {
    let text = toml::to_string(value).map_err(std::io::Error::other);
    let result = text.and_then(|text| tangle_store::write_secret_file(path, format!("{comment}\n{text}").as_bytes()));
    result.map_err(|cause| ConfigError::Write { path: path.to_owned(), cause })
}

#[cfg(test)]
mod tests {
    use tangle_core::{RelayInfo, Roster};

    use super::*;

    fn create_config(address: &str) -> RelayConfig {
        let key = SecretKey::from_bytes([1; 32]);
        let relay = RelayInfo::new(key.public_key(), address.to_owned(), String::new());
        let roster = SignedRoster::sign(Roster::new(1, vec![relay]), &SecretKey::from_bytes([2; 32]));
        RelayConfig::new(key, roster.unwrap())
    }

    fn load_edited(edit: impl FnOnce(String) -> String) -> Result<RelayConfig, String> {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("relay.toml");
        create_config("relay.example:7400").save(&path).unwrap();
        std::fs::write(&path, edit(std::fs::read_to_string(&path).unwrap())).unwrap();
        RelayConfig::load(&path).map_err(|error| error.to_string())
    }

    #[test]
    fn loads_a_file_saved_on_windows() {
        let config =
            load_edited(|text| format!("\u{feff}{text}\n[limits]\nmax_connections = 7\n").replace('\n', "\r\n"));
        let expected = RelayLimits { max_connections: 7, ..RelayLimits::default() };
        assert_eq!(config.unwrap().get_options(), RelayOptions { limits: expected, ..RelayOptions::default() });
    }

    #[test]
    fn errors_name_the_cause() {
        type Edit = fn(String) -> String;
        let cases: [(Edit, &str); 5] = [
            (|text| format!("{text}\n[limits]\nmax_conections = 7\n"), "unknown field `max_conections`"),
            (|text| text.replace(":7400\"\nzone", ":7401\"\nzone"), "signature is invalid"),
            (|text| text.replace("format_version = 1", "format_version = 2"), "format_version is 2"),
            (|text| format!("link_timeout_ms = 1\n{text}"), "at least 200"),
            // A setting appended at the end lands in the roster's last table.
            (|text| format!("{text}\nallowed_identities = []\n"), "unknown field `allowed_identities`"),
        ];
        for (edit, expected) in cases {
            let message = load_edited(edit).unwrap_err();
            assert!(message.contains(expected), "{message}");
        }
    }

    #[test]
    fn errors_do_not_quote_the_secret_key() {
        let message = load_edited(|text| text.replace("secret_key = \"", "secret_key = ")).unwrap_err();
        assert!(
            message.contains("line 9") && !message.contains(&SecretKey::from_bytes([1; 32]).to_secret_string()),
            "{message}"
        );
    }

    #[test]
    fn listens_on_all_interfaces_unless_the_address_is_loopback() {
        let cases = [
            ("relay.example:1", "[::]:1"),
            ("192.0.2.1:1", "0.0.0.0:1"),
            ("127.0.0.1:1", "127.0.0.1:1"),
            ("[2001:db8::1]:1", "[::]:1"),
        ];
        for (address, expected) in cases {
            assert_eq!(create_config(address).get_listen_address(), expected);
        }
    }
}
