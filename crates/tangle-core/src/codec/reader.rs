//! Bounds-checked reading of a stream's stateless fields.

use super::DecodeError;
use crate::{
    ContentReferences, Format2Fields, FormatError, KeyLevel, Kind, PostId, PublicKey, Role, SeenLists, Signature, Span,
};

pub(super) struct Reader<'a> {
    pub remaining: &'a [u8],
}

impl<'a> Reader<'a> {
    pub fn read_slice(&mut self, length: usize) -> Result<&'a [u8], DecodeError> {
        self.remaining.split_off(..length).ok_or(DecodeError::Truncated)
    }

    pub fn read_array<const N: usize>(&mut self) -> Result<[u8; N], DecodeError> {
        let (array, rest) = self.remaining.split_first_chunk().ok_or(DecodeError::Truncated)?;
        self.remaining = rest;
        Ok(*array)
    }

    pub fn read_byte(&mut self) -> Result<u8, DecodeError> {
        self.read_array().map(|[byte]| byte)
    }

    /// Reads LEB128, followed by zigzag decoding if `T` is signed.
    pub fn read_varint<T: serde::Deserialize<'a>>(&mut self) -> Result<T, DecodeError> {
        let (integer, rest) = postcard::take_from_bytes(self.remaining).map_err(|error| match error {
            postcard::Error::DeserializeUnexpectedEnd => DecodeError::Truncated,
            _ => DecodeError::IntegerOverflow,
        })?;
        self.remaining = rest;
        Ok(integer)
    }

    /// Reads the length of the list `field`, and refuses one above `limit` before any allocation.
    pub fn read_count(&mut self, field: &'static str, limit: usize) -> Result<usize, DecodeError> {
        match self.read_varint()? {
            count if count > limit => Err(FormatError::TooManyEntries { field, count, limit }.into()),
            count => Ok(count),
        }
    }

    /// Reads the fields that `write_kind_fields` writes for the kind numbered `tag`.
    pub fn read_kind(&mut self, tag: u8) -> Result<Kind, DecodeError> {
        use KeyLevel::{App, Manage, Standard};
        use Role::{Admin, Reader, Writer};
        Ok(match tag {
            0 => Kind::IdentityRoot,
            1 => Kind::AddKey {
                key: PublicKey(self.read_array()?),
                level: self.read_choice("level", 1, &[App, Standard, Manage])?,
                scope: self.read_list(PostId)?,
                consent: Signature(self.read_array()?),
            },
            2 => Kind::RevokeKey { keys: self.read_list(PublicKey)? },
            3 => Kind::IdentityMerge,
            4 => Kind::FeedRoot { is_public: self.read_flag("is_public")?, nonce: self.read_array()? },
            5 => Kind::Grant {
                role: self.read_choice("role", 1, &[Reader, Writer, Admin])?,
                identities: self.read_list(PostId)?,
            },
            6 => Kind::Revoke {
                kept_role: self.read_choice("kept_role", 0, &[None, Some(Reader), Some(Writer)])?,
                identities: self.read_list(PostId)?,
            },
            7 => Kind::KeyNotice,
            8 => Kind::Content,
            9 => Kind::Merge,
            10 => Kind::ControlMerge,
            _ => return Err(DecodeError::InvalidValue { field: "kind", value: tag.into() }),
        })
    }

    /// Reads what `Format2Fields::write_kind_fields` writes, and leaves the order at its default.
    pub fn read_format_2_fields(
        &mut self,
        kind: &Kind,
        mut read_reference: impl FnMut(&mut Self) -> Result<PostId, DecodeError>,
    ) -> Result<Format2Fields, DecodeError> {
        let mut fields = Format2Fields::default();
        match kind {
            Kind::FeedRoot { .. } => {
                fields.predecessor =
                    self.read_flag("predecessor")?.then(|| self.read_array().map(PostId)).transpose()?;
            }
            Kind::Grant { .. } => fields.seniors = self.read_list(PostId)?,
            _ if kind.has_seen_lists() => {
                fields.operation = matches!(kind, Kind::Revoke { .. }).then(|| self.read_array()).transpose()?;
                let (has_adopted, kept) = (self.read_flag("has_adopted")?, self.read_list(PostId)?);
                let span_count = u16::from_le_bytes(self.read_array()?);
                let read_span = |_| {
                    Ok(Span {
                        head: PostId(self.read_array()?),
                        first_sequence: u32::from_le_bytes(self.read_array()?),
                    })
                };
                fields.seen = SeenLists {
                    has_adopted,
                    kept,
                    spans: (0..span_count).map(read_span).collect::<Result<_, DecodeError>>()?,
                };
            }
            Kind::Content | Kind::Merge => {
                let sequence = u32::from_le_bytes(self.read_array()?);
                fields.references = Some(ContentReferences {
                    sequence,
                    previous: (sequence > 1).then(|| read_reference(self)).transpose()?,
                    skip: ContentReferences::has_skip_field(sequence).then(|| read_reference(self)).transpose()?,
                    epoch: self.read_flag("epoch")?.then(|| read_reference(self)).transpose()?,
                    has_target: *kind == Kind::Merge && self.read_flag("has_target")?,
                });
            }
            _ => {}
        }
        Ok(fields)
    }

    fn read_flag(&mut self, field: &'static str) -> Result<bool, DecodeError> {
        self.read_choice(field, 0, &[false, true])
    }

    /// Reads one byte that selects among `choices`, which are numbered from `first_code`.
    fn read_choice<T: Copy>(&mut self, field: &'static str, first_code: u8, choices: &[T]) -> Result<T, DecodeError> {
        let code = self.read_byte()?;
        let choice = choices.get(usize::from(code.wrapping_sub(first_code)));
        choice.copied().ok_or(DecodeError::InvalidValue { field, value: code.into() })
    }

    fn read_list<T>(&mut self, wrap: fn([u8; 32]) -> T) -> Result<Vec<T>, DecodeError> {
        let count = usize::from(u16::from_le_bytes(self.read_array()?));
        let (entries, _) = self.read_slice(count * 32)?.as_chunks();
        Ok(entries.iter().copied().map(wrap).collect())
    }
}
