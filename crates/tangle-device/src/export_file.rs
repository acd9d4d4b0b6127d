//! The export file: a header, checksummed chunks of posts, and an end mark. `docs/specification/devices.md` gives the
//! layout.

use std::io::{self, ErrorKind, Read, Write};

use bytes::Bytes;
use tangle_core::{Post, TangleId, decode_posts, encode_posts};

use crate::error::ArchiveError;
use crate::{Error, Result};

const MAGIC: &[u8; 14] = b"tangle-export\n";
const VERSION: u8 = 1;
/// The size from which a writer ends a chunk.
pub(crate) const CHUNK_BYTES: usize = 256 << 10;
/// The largest chunk that a reader accepts.
const MAX_CHUNK_BYTES: usize = 64 << 20;

/// Each checksum covers all earlier bytes but the checksums, so chunks cannot be lost or reordered unnoticed.
pub struct ExportWriter<W> {
    output: W,
    hasher: blake3::Hasher,
    byte_count: u64,
}

impl<W: Write> ExportWriter<W> {
    pub fn new(mut output: W) -> io::Result<Self> {
        let header = [&MAGIC[..], &[VERSION]].concat();
        output.write_all(&header)?;
        Ok(Self { output, hasher: blake3::Hasher::new().update(&header).clone(), byte_count: header.len() as u64 })
    }

    pub fn write_chunk(&mut self, feed: &TangleId, posts: &[Post]) -> io::Result<()> {
        self.write_record(&[&feed.as_bytes()[..], &encode_posts(posts)].concat())
    }

    /// Writes the end mark, and returns the output and its size.
    pub fn finish(mut self) -> io::Result<(W, u64)> {
        self.write_record(&[])?;
        Ok((self.output, self.byte_count))
    }

    fn write_record(&mut self, payload: &[u8]) -> io::Result<()> {
        let length = (payload.len() as u32).to_le_bytes();
        let checksum = self.hasher.update(&length).update(payload).finalize();
        let record = [&length[..], payload, checksum.as_bytes()].concat();
        self.byte_count += record.len() as u64;
        self.output.write_all(&record)
    }
}

/// Reads an export file in bounded memory.
pub struct ExportReader<R> {
    input: R,
    hasher: blake3::Hasher,
    /// The offset of the next record.
    offset: u64,
}

impl<R: Read> ExportReader<R> {
    pub fn new(mut input: R) -> Result<Self> {
        let mut header = Vec::new();
        input
            .by_ref()
            .take(MAGIC.len() as u64 + 1)
            .read_to_end(&mut header)
            .map_err(|error| describe_read_error(&error, 0))?;
        match header.strip_prefix(MAGIC) {
            Some([VERSION]) => {
                Ok(Self { input, hasher: blake3::Hasher::new().update(&header).clone(), offset: header.len() as u64 })
            }
            Some(&[version]) => Err(ArchiveError::UnsupportedVersion { version, supported: VERSION }.into()),
            _ if header.len() <= MAGIC.len() && MAGIC.starts_with(&header) => {
                Err(describe_read_error(&ErrorKind::UnexpectedEof.into(), 0))
            }
            _ => Err(ArchiveError::NotAnExport.into()),
        }
    }

    /// Returns the next chunk's feed and unverified posts, or `None` at the end mark.
    pub fn read_chunk(&mut self) -> Result<Option<(TangleId, Vec<Post>)>> {
        let offset = self.offset;
        let create_error = |detail: &str| Error::from(ArchiveError::Damaged { offset, detail: detail.to_owned() });
        let length_bytes = self.read_bytes(4)?;
        let length = u32::from_le_bytes(std::array::from_fn(|index| length_bytes[index])) as usize;
        if length > MAX_CHUNK_BYTES {
            return Err(create_error("a record is too long"));
        }
        let (payload, checksum) = (self.read_bytes(length)?, self.read_bytes(blake3::OUT_LEN)?);
        if self.hasher.update(&length_bytes).update(&payload).finalize() != checksum[..] {
            return Err(create_error("a checksum does not match"));
        }
        if payload.is_empty() {
            return if self.read_bytes(1).is_ok() { Err(create_error("data follows the end mark")) } else { Ok(None) };
        }
        let feed = TangleId::from_bytes(*payload.first_chunk().ok_or_else(|| create_error("a record is too short"))?);
        let posts =
            decode_posts(payload.slice(size_of::<TangleId>()..)).map_err(|error| create_error(&error.to_string()))?;
        Ok(Some((feed, posts)))
    }

    fn read_bytes(&mut self, length: usize) -> Result<Bytes> {
        let mut bytes = Vec::new();
        let result = self.input.by_ref().take(length as u64).read_to_end(&mut bytes);
        self.offset += bytes.len() as u64;
        match result {
            Ok(count) if count == length => Ok(bytes.into()),
            Ok(_) => Err(describe_read_error(&ErrorKind::UnexpectedEof.into(), self.offset)),
            Err(error) => Err(describe_read_error(&error, self.offset)),
        }
    }
}

fn describe_read_error(error: &io::Error, offset: u64) -> Error {
    Error::Archive(match error.kind() {
        ErrorKind::UnexpectedEof => ArchiveError::Truncated { offset },
        _ => ArchiveError::Unreadable { detail: error.to_string() },
    })
}

#[cfg(test)]
mod tests {
    use tangle_core::{SecretKey, create_identity_root};

    use super::*;

    fn create_file() -> (Vec<u8>, Vec<PostIdPair>) {
        let mut writer = ExportWriter::new(Vec::new()).unwrap();
        let posts = [1, 2].map(|seed| create_identity_root(&SecretKey::from_bytes([seed; 32])).into_post());
        posts.iter().for_each(|post| writer.write_chunk(&post.tangle(), std::slice::from_ref(post)).unwrap());
        let (file, byte_count) = writer.finish().unwrap();
        assert_eq!(file.len() as u64, byte_count);
        (file, posts.iter().map(|post| (post.tangle(), post.id())).collect())
    }

    type PostIdPair = (TangleId, tangle_core::PostId);

    fn read_file(file: &[u8]) -> Result<Vec<PostIdPair>> {
        let (mut reader, mut ids) = (ExportReader::new(file)?, Vec::new());
        while let Some((feed, posts)) = reader.read_chunk()? {
            ids.extend(posts.iter().map(|post| (feed, post.id())));
        }
        Ok(ids)
    }

    #[test]
    fn reads_what_was_written() {
        let (file, expected) = create_file();
        assert_eq!(read_file(&file), Ok(expected));
    }

    #[test]
    fn detects_every_truncation_and_changed_byte() {
        let (file, _) = create_file();
        for index in 0..file.len() {
            let error = read_file(&file[..index]).unwrap_err().to_string();
            assert!(error.contains("truncated"), "{index}: {error}");
            let mut changed = file.clone();
            changed[index] ^= 0x10;
            assert!(read_file(&changed).is_err(), "{index}");
        }
        assert!(read_file(&[&file[..], b"x"].concat()).is_err());
    }
}
