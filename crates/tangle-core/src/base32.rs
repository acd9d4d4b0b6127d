//! The text form of binary values: lowercase RFC 4648 base32 without padding.

use std::sync::LazyLock;

use data_encoding::{Encoding, Specification};

const ALPHABET: &str = "abcdefghijklmnopqrstuvwxyz234567";

static BASE32: LazyLock<Encoding> = LazyLock::new(|| {
    let mut specification = Specification::new();
    specification.symbols.push_str(ALPHABET);
    specification.translate.from = ALPHABET[..26].to_uppercase();
    specification.translate.to = ALPHABET[..26].to_owned();
    specification.encoding().expect("ALPHABET has 32 symbols")
});

/// The reason that text is not an ID, a key or a signature.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ParseError {
    #[error("invalid character {character:?} at position {position}; expected a-z or 2-7")]
    Character { character: char, position: usize },
    #[error("expected {expected} characters, found {actual}")]
    Length { expected: usize, actual: usize },
    #[error("the text is truncated or its last character is mistyped")]
    Ending,
}

pub(crate) fn encode_base32(bytes: &[u8]) -> String {
    BASE32.encode(bytes)
}

pub(crate) fn decode_base32(text: &str) -> Result<Vec<u8>, ParseError> {
    check_alphabet(text)?;
    BASE32.decode(text.as_bytes()).map_err(|_| ParseError::Ending)
}

/// Decodes exactly `N` bytes, ignoring case and surrounding whitespace.
pub(crate) fn decode_array<const N: usize>(text: &str) -> Result<[u8; N], ParseError> {
    let text = text.trim();
    check_alphabet(text)?;
    let (expected, actual) = (BASE32.encode_len(N), text.len());
    if actual != expected {
        return Err(ParseError::Length { expected, actual });
    }
    let mut bytes = [0; N];
    BASE32.decode_mut(text.as_bytes(), &mut bytes).map_err(|_| ParseError::Ending)?;
    Ok(bytes)
}

fn check_alphabet(text: &str) -> Result<(), ParseError> {
    let is_symbol = |character: char| matches!(character, 'a'..='z' | 'A'..='Z' | '2'..='7');
    match text.chars().zip(1..).find(|&(character, _)| !is_symbol(character)) {
        Some((character, position)) => Err(ParseError::Character { character, position }),
        None => Ok(()),
    }
}

/// Defines a byte-array newtype that is base32 in text formats and raw bytes in binary formats.
macro_rules! define_byte_array {
    ($(#[$attribute:meta])* $name:ident, $length:literal) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, PartialEq, Eq)]
        pub struct $name(pub [u8; $length]);

        impl $name {
            pub const fn from_bytes(bytes: [u8; $length]) -> Self {
                Self(bytes)
            }

            pub const fn as_bytes(&self) -> &[u8; $length] {
                &self.0
            }
        }

        /// A hasher takes whole words without a call, a length prefix or a branch.
        impl std::hash::Hash for $name {
            #[inline]
            fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
                const { assert!($length % 16 == 0) };
                self.0.as_chunks().0.iter().for_each(|word| hasher.write_u128(u128::from_le_bytes(*word)));
            }
        }

        /// The order of the bytes. The leading word almost always decides it, without a call of `memcmp`.
        impl Ord for $name {
            #[inline]
            fn cmp(&self, other: &Self) -> std::cmp::Ordering {
                let get_prefix = |value: &Self| value.0.first_chunk().copied().map(u64::from_be_bytes);
                get_prefix(self).cmp(&get_prefix(other)).then_with(|| self.0.cmp(&other.0))
            }
        }

        impl PartialOrd for $name {
            #[inline]
            fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
                Some(self.cmp(other))
            }
        }

        impl From<[u8; $length]> for $name {
            fn from(bytes: [u8; $length]) -> Self {
                Self(bytes)
            }
        }

        impl AsRef<[u8]> for $name {
            fn as_ref(&self) -> &[u8] {
                &self.0
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.pad(&$crate::base32::encode_base32(&self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                write!(formatter, "{}({:.10})", stringify!($name), self)
            }
        }

        impl std::str::FromStr for $name {
            type Err = $crate::ParseError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                $crate::base32::decode_array(text).map(Self)
            }
        }

        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                $crate::base32::serialize_array(&self.0, serializer)
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                $crate::base32::deserialize_array(deserializer).map(Self)
            }
        }
    };
}
pub(crate) use define_byte_array;

pub(crate) fn serialize_array<S: serde::Serializer, const N: usize>(
    bytes: &[u8; N],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    use serde::ser::SerializeTuple;
    if serializer.is_human_readable() {
        return serializer.serialize_str(&encode_base32(bytes));
    }
    let mut tuple = serializer.serialize_tuple(N)?;
    bytes.iter().try_for_each(|byte| tuple.serialize_element(byte))?;
    tuple.end()
}

pub(crate) fn deserialize_array<'de, D: serde::Deserializer<'de>, const N: usize>(
    deserializer: D,
) -> Result<[u8; N], D::Error> {
    if deserializer.is_human_readable() {
        deserializer.deserialize_str(ArrayVisitor)
    } else {
        deserializer.deserialize_tuple(N, ArrayVisitor)
    }
}

struct ArrayVisitor<const N: usize>;

impl<'de, const N: usize> serde::de::Visitor<'de> for ArrayVisitor<N> {
    type Value = [u8; N];

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "a base32 string of {} characters", BASE32.encode_len(N))
    }

    fn visit_str<E: serde::de::Error>(self, text: &str) -> Result<[u8; N], E> {
        decode_array(text).map_err(E::custom)
    }

    fn visit_seq<A: serde::de::SeqAccess<'de>>(self, mut items: A) -> Result<[u8; N], A::Error> {
        let mut bytes = [0; N];
        for (index, byte) in bytes.iter_mut().enumerate() {
            let item = items.next_element()?;
            *byte = item.ok_or_else(|| serde::de::Error::invalid_length(index, &self))?;
        }
        Ok(bytes)
    }
}
