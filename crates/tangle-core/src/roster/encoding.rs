//! The two serialized forms of a [`Roster`]. Format 2 starts like a roster of format 1 without relays, which is invalid.

use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{RelayInfo, Roster, RosterExtension};
use crate::PublicKey;
use crate::limits::DEFAULT_RELAY_WEIGHT;

const EXTENDED_FORMAT: u8 = 2;
const EXTENDED_FIELD_COUNT: usize = 5;

#[derive(Serialize, Deserialize)]
struct UnweightedRelay {
    key: PublicKey,
    address: String,
    zone: String,
    is_draining: bool,
}

#[derive(Serialize)]
struct UnweightedRoster {
    version: u64,
    relays: Vec<UnweightedRelay>,
}

/// Either format in TOML or JSON.
#[derive(Serialize, Deserialize)]
struct TextRoster {
    version: u64,
    relays: Vec<RelayInfo>,
    extension: Option<Box<RosterExtension>>,
}

impl Serialize for Roster {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match &self.extension {
            None => {
                let drop_weight = |RelayInfo { key, address, zone, is_draining, .. }| UnweightedRelay {
                    key,
                    address,
                    zone,
                    is_draining,
                };
                let relays = self.relays.iter().cloned().map(drop_weight).collect();
                UnweightedRoster { version: self.version, relays }.serialize(serializer)
            }
            Some(_) if serializer.is_human_readable() => {
                let Self { version, relays, extension } = self.clone();
                TextRoster { version, relays, extension }.serialize(serializer)
            }
            Some(extension) => {
                let no_relays = Vec::<UnweightedRelay>::new();
                (self.version, no_relays, EXTENDED_FORMAT, &self.relays, extension).serialize(serializer)
            }
        }
    }
}

impl<'de> Deserialize<'de> for Roster {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            let TextRoster { version, relays, extension } = TextRoster::deserialize(deserializer)?;
            Ok(Self { version, relays, extension })
        } else {
            deserializer.deserialize_tuple(EXTENDED_FIELD_COUNT, BinaryVisitor)
        }
    }
}

struct BinaryVisitor;

impl<'de> Visitor<'de> for BinaryVisitor {
    type Value = Roster;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a roster of format 1 or 2")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Roster, A::Error> {
        let (version, relays): (u64, Vec<UnweightedRelay>) = (read_field(&mut fields)?, read_field(&mut fields)?);
        if !relays.is_empty() {
            let add_weight = |UnweightedRelay { key, address, zone, is_draining }| RelayInfo {
                is_draining,
                ..RelayInfo::new(key, address, zone)
            };
            return Ok(Roster::new(version, relays.into_iter().map(add_weight).collect()));
        }
        match read_field(&mut fields)? {
            EXTENDED_FORMAT => {
                Ok(Roster { version, relays: read_field(&mut fields)?, extension: Some(read_field(&mut fields)?) })
            }
            format => Err(Error::custom(format!("the roster has format {format}; expected 1 or 2"))),
        }
    }
}

fn read_field<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(fields: &mut A) -> Result<T, A::Error> {
    fields.next_element()?.ok_or_else(|| Error::custom("the roster is truncated"))
}

/// Omits what format 1 lacks, since the protocol's test vectors pin this text.
impl fmt::Debug for Roster {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let mut fields = formatter.debug_struct("Roster");
        fields.field("version", &self.version).field("relays", &self.relays);
        if let Some(extension) = &self.extension {
            fields.field("extension", extension);
        }
        fields.finish()
    }
}

impl fmt::Debug for RelayInfo {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let mut fields = formatter.debug_struct("RelayInfo");
        fields.field("key", &self.key).field("address", &self.address).field("zone", &self.zone);
        fields.field("is_draining", &self.is_draining);
        if self.weight != DEFAULT_RELAY_WEIGHT {
            fields.field("weight", &self.weight);
        }
        fields.finish()
    }
}
