//! How a command line describes a relay.

use std::fmt;
use std::str::FromStr;

use tangle_core::limits::{DEFAULT_RELAY_WEIGHT, MAX_RELAY_WEIGHT};
use tangle_core::{PublicKey, RelayInfo};

/// `HOST:PORT`, optionally followed by `=ZONE`, and then by `@WEIGHT`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RelayAddress {
    pub address: String,
    pub zone: String,
    pub weight: u32,
}

impl RelayAddress {
    pub(super) fn create_info(&self, key: PublicKey) -> RelayInfo {
        RelayInfo { weight: self.weight, ..RelayInfo::new(key, self.address.clone(), self.zone.clone()) }
    }
}

pub fn parse_weight(text: &str) -> Result<u32, String> {
    let weight = text.trim().parse().ok().filter(|weight| (1..=MAX_RELAY_WEIGHT).contains(weight));
    weight.ok_or_else(|| {
        format!("the weight {text:?} is not a whole number from 1 to {MAX_RELAY_WEIGHT}, such as the disk's size in GB")
    })
}

impl FromStr for RelayAddress {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (text, weight) = match text.trim().rsplit_once('@') {
            Some((text, weight)) => (text, parse_weight(weight)?),
            None => (text.trim(), DEFAULT_RELAY_WEIGHT),
        };
        let (address, zone) = text.split_once('=').unwrap_or((text, ""));
        let (host, port) = address.rsplit_once(':').ok_or("expected HOST:PORT, such as relay.example.org:7400")?;
        if !port.parse::<u16>().is_ok_and(|port| port != 0) {
            return Err(format!("the port {port:?} is not a number from 1 to 65535"));
        }
        let is_name =
            !host.is_empty() && host.chars().all(|found| found.is_ascii_alphanumeric() || "-._".contains(found));
        match address.parse::<std::net::SocketAddr>() {
            Ok(parsed) if parsed.ip().is_unspecified() => {
                Err(format!("others cannot connect to {host}; give the relay's public address"))
            }
            Err(_) if !is_name => {
                Err(format!("{host:?} is not a host name, an IPv4 address or an IPv6 address in brackets"))
            }
            _ => Ok(Self { address: address.to_owned(), zone: zone.to_owned(), weight }),
        }
    }
}

impl fmt::Display for RelayAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let separator = if self.zone.is_empty() { "" } else { "=" };
        write!(formatter, "{}{separator}{}@{}", self.address, self.zone, self.weight)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_addresses_zones_and_weights() {
        let expected = RelayAddress { address: "[::1]:7400".to_owned(), zone: "汉口".to_owned(), weight: 1000 };
        assert_eq!(" [::1]:7400=汉口\r\n".parse().as_ref(), Ok(&expected));
        for text in ["relay:1@200", "relay:1=a@b@4000"] {
            assert_eq!(text.parse::<RelayAddress>().unwrap().to_string(), text);
        }
        for (text, expected) in [
            ("relay", "HOST:PORT"),
            ("relay:0", "port"),
            ("0.0.0.0:1", "public"),
            ("http://relay:1", "host name"),
            ("relay:1@0", "weight"),
            ("relay:1=east@4TB", "weight"),
        ] {
            let message = text.parse::<RelayAddress>().unwrap_err();
            assert!(message.contains(expected), "{message}");
        }
    }
}
