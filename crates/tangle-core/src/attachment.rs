//! Files that are attached to a message. Their bytes are its on-demand parts, and its common part describes them.
//!
//! The parts are encrypted under a random key of their own, in a public feed too. That key is in the common part, so
//! preparing them needs no epoch, and erasing the common part alone makes every stray copy unreadable.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use chacha20poly1305::aead::Aead;
use chacha20poly1305::{ChaCha20Poly1305, KeyInit};
use rand::{CryptoRng, Rng};
use serde::{Deserialize, Serialize};

use crate::encryption::get_epoch_reference;
use crate::limits::{MAX_ATTACHMENT_BYTES, MAX_ATTACHMENT_NAME_BYTES, MAX_ATTACHMENTS, MAX_ON_DEMAND_PARTS};
use crate::{ClearBody, ExtraParts, FormatError, PostParts};

/// The type of the [`ClearBody`], and the first byte of the common part.
const ATTACHMENTS_TAG: u8 = 7;
/// A live post waits behind at most one part, so parts are as small as their limited number allows.
const MIN_PART_BYTES: u32 = 16 << 10;

/// One attached file, as its author describes it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attachment {
    /// It has no control character and no path separator.
    pub name: String,
    /// Printable ASCII, such as `image/jpeg`. Nothing checks it against the bytes.
    pub media_type: String,
    pub byte_count: u32,
}

/// A file to attach.
#[derive(Clone, Debug)]
pub struct NewAttachment {
    pub name: String,
    pub media_type: String,
    pub data: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AttachmentError {
    #[error("a post has at most {MAX_ATTACHMENTS} attachments, of {MAX_ATTACHMENT_BYTES} bytes together")]
    TooLarge,
    #[error(
        "a file name must have 1 to {MAX_ATTACHMENT_NAME_BYTES} bytes, not only dots, and no slash or control character"
    )]
    InvalidName,
    #[error("a media type must have 1 to {MAX_ATTACHMENT_NAME_BYTES} bytes of printable ASCII")]
    InvalidMediaType,
}

/// What a reader needs to find and decrypt the attachments of a message. Each file starts a new part.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttachmentManifest {
    key: [u8; 32],
    part_bytes: u32,
    attachments: Vec<Attachment>,
}

impl AttachmentManifest {
    /// Splits the decrypted common part `content` into the manifest and the message's own body. Returns `None` for any
    /// other content, and for a manifest that breaks a limit.
    pub fn split_content(content: &[u8]) -> Option<(Self, &[u8])> {
        let (manifest, body) = postcard::take_from_bytes::<Self>(content.strip_prefix(&[ATTACHMENTS_TAG])?).ok()?;
        (manifest.part_bytes >= MIN_PART_BYTES && check_attachments(&manifest.attachments).is_ok())
            .then_some((manifest, body))
    }

    /// The inverse of [`split_content`](Self::split_content).
    pub fn encode_content(&self, body: &[u8]) -> Bytes {
        let mut content = vec![ATTACHMENTS_TAG];
        crate::append_serialized(self, &mut content);
        [&content, body].concat().into()
    }

    pub fn attachments(&self) -> &[Attachment] {
        &self.attachments
    }

    /// Returns the size of every decrypted part but the last of its file.
    pub fn part_bytes(&self) -> u32 {
        self.part_bytes
    }

    /// Returns the indexes of the parts that have the bytes from `offset` on of the attachment `index`, which must exist.
    pub fn get_part_range(&self, index: usize, offset: u32) -> Range<u32> {
        let count_parts = |attachment: &Attachment| attachment.byte_count.div_ceil(self.part_bytes);
        let start = 1 + self.attachments[..index].iter().map(count_parts).sum::<u32>();
        let end = start + count_parts(&self.attachments[index]);
        if offset < self.attachments[index].byte_count { start + offset / self.part_bytes..end } else { end..end }
    }

    /// Decrypts the first `parts` of [`get_part_range`](Self::get_part_range), and returns their bytes from `offset` on.
    /// Returns `None` if the author gave a part another key or size.
    pub fn decrypt_parts(&self, index: usize, offset: u32, parts: &[Bytes]) -> Option<Bytes> {
        let (cipher, skipped_bytes) = (ChaCha20Poly1305::new(&self.key.into()), offset % self.part_bytes);
        let (mut data, total_bytes) =
            (Vec::new(), self.attachments[index].byte_count.checked_sub(offset - skipped_bytes)? as usize);
        for (part_index, part) in self.get_part_range(index, offset).zip(parts) {
            let expected_bytes = (total_bytes - data.len()).min(self.part_bytes as usize);
            let plaintext = cipher.decrypt(&build_nonce(part_index).into(), &part[..]).ok();
            data.extend_from_slice(&plaintext.filter(|plaintext| plaintext.len() == expected_bytes)?);
        }
        (skipped_bytes as usize <= data.len()).then(|| Bytes::from(data).slice(skipped_bytes as usize..))
    }
}

/// The attachments of one new message. Clones share the bytes.
#[derive(Clone)]
pub struct EncryptedAttachments {
    manifest: AttachmentManifest,
    parts: Arc<[Bytes]>,
    digest: [u8; 32],
}

impl EncryptedAttachments {
    /// Takes time in proportion to the size of `files`, so it belongs on a thread that may block.
    pub fn encrypt(files: &[NewAttachment], rng: &mut impl CryptoRng) -> Result<Self, AttachmentError> {
        let describe_file = |file: &NewAttachment| Attachment {
            name: file.name.clone(),
            media_type: file.media_type.clone(),
            byte_count: file.data.len().try_into().unwrap_or(u32::MAX),
        };
        let attachments = Vec::from_iter(files.iter().map(describe_file));
        let part_bytes = check_attachments(&attachments)?
            .div_ceil((MAX_ON_DEMAND_PARTS - MAX_ATTACHMENTS) as u32)
            .max(MIN_PART_BYTES);
        let (mut descriptions, mut hasher, key) = (Vec::new(), blake3::Hasher::new(), rng.random::<[u8; 32]>());
        crate::append_serialized(&attachments, &mut descriptions);
        hasher.update(&descriptions);
        let cipher = ChaCha20Poly1305::new(&key.into());
        let encrypt_part = |(index, data): (u32, &[u8])| {
            hasher.update(data);
            Bytes::from(cipher.encrypt(&build_nonce(index).into(), data).expect("a part is within the cipher's limit"))
        };
        let parts =
            (1..).zip(files.iter().flat_map(|file| file.data.chunks(part_bytes as usize))).map(encrypt_part).collect();
        Ok(Self {
            manifest: AttachmentManifest { key, part_bytes, attachments },
            parts,
            digest: hasher.finalize().into(),
        })
    }

    pub fn manifest(&self) -> &AttachmentManifest {
        &self.manifest
    }

    pub fn parts(&self) -> &[Bytes] {
        &self.parts
    }

    /// Returns a hash of the files and their descriptions, which does not depend on the key.
    pub fn digest(&self) -> &[u8; 32] {
        &self.digest
    }
}

impl std::fmt::Debug for EncryptedAttachments {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.manifest.attachments.fmt(formatter)
    }
}

/// Returns the body and the parts of a message with the common part `content` and the encrypted attachments `parts`.
pub fn encode_with_attachments(content: Bytes, parts: Vec<Bytes>) -> Result<(Bytes, PostParts), FormatError> {
    let data = get_epoch_reference(&content).to_vec();
    let parts = PostParts::build(content, ExtraParts::OnDemand(parts))?;
    Ok((ClearBody { body_type: ATTACHMENTS_TAG, target: None, parts: Some(parts.root), data: &data }.encode(), parts))
}

/// Returns the total size.
fn check_attachments(attachments: &[Attachment]) -> Result<u32, AttachmentError> {
    let byte_count = attachments.iter().fold(0_u32, |total, attachment| total.saturating_add(attachment.byte_count));
    if attachments.len() > MAX_ATTACHMENTS || byte_count as usize > MAX_ATTACHMENT_BYTES {
        return Err(AttachmentError::TooLarge);
    }
    for Attachment { name, media_type, .. } in attachments {
        let is_forbidden = |character: char| character.is_control() || ['/', '\\'].contains(&character);
        if name.len() > MAX_ATTACHMENT_NAME_BYTES || name.trim_matches('.').is_empty() || name.contains(is_forbidden) {
            return Err(AttachmentError::InvalidName);
        }
        if !(1..=MAX_ATTACHMENT_NAME_BYTES).contains(&media_type.len())
            || !media_type.bytes().all(|byte| (b' '..=b'~').contains(&byte))
        {
            return Err(AttachmentError::InvalidMediaType);
        }
    }
    Ok(byte_count)
}

fn build_nonce(part_index: u32) -> [u8; 12] {
    let mut nonce = [0; 12];
    nonce[..4].copy_from_slice(&part_index.to_le_bytes());
    nonce
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    fn create_file(name: &str, byte_count: u32) -> NewAttachment {
        NewAttachment {
            name: name.into(),
            media_type: "image/png".into(),
            data: (0..byte_count).map(|index| (index % 251) as u8).collect(),
        }
    }

    fn encrypt_files(files: &[NewAttachment]) -> Result<EncryptedAttachments, AttachmentError> {
        EncryptedAttachments::encrypt(files, &mut rand_chacha::ChaCha20Rng::seed_from_u64(1))
    }

    #[test]
    fn each_file_decrypts_from_any_offset_and_from_no_other_part() {
        let files = [1, MIN_PART_BYTES, 0, 2 * MIN_PART_BYTES + 5].map(|byte_count| create_file("吴.png", byte_count));
        let encrypted = encrypt_files(&files).unwrap();
        let content = encrypted.manifest().encode_content(b"text");
        let (manifest, body) = AttachmentManifest::split_content(&content).unwrap();
        assert_eq!(body, b"text");
        for (index, file) in files.iter().enumerate() {
            for offset in [0, 1, MIN_PART_BYTES, 2 * MIN_PART_BYTES + 4]
                .into_iter()
                .filter(|&offset| (offset as usize) < file.data.len())
            {
                let parts = &encrypted.parts()[manifest.get_part_range(index, offset).start as usize - 1..];
                assert_eq!(manifest.decrypt_parts(index, offset, parts), Some(file.data.slice(offset as usize..)));
            }
            assert!(manifest.get_part_range(index, file.data.len() as u32).is_empty());
        }
        assert_eq!(manifest.decrypt_parts(3, 0, &encrypted.parts()[1..2]), None);
    }

    #[test]
    fn a_reader_refuses_the_manifests_that_a_writer_does() {
        let manifest = encrypt_files(&[create_file("a", 1)]).unwrap().manifest;
        let assert_refused = |manifest: AttachmentManifest| {
            assert!(AttachmentManifest::split_content(&manifest.encode_content(b"")).is_none())
        };
        for name in ["", "..", "../a", "a\\b", "a\u{1b}[2J", &"a".repeat(256)] {
            assert_eq!(encrypt_files(&[create_file(name, 1)]).err(), Some(AttachmentError::InvalidName));
            let attachments = vec![Attachment { name: name.into(), ..manifest.attachments[0].clone() }];
            assert_refused(AttachmentManifest { attachments, ..manifest });
        }
        assert_eq!(
            encrypt_files(&vec![create_file("a", 1); MAX_ATTACHMENTS + 1]).err(),
            Some(AttachmentError::TooLarge)
        );
        let attachments = vec![Attachment { byte_count: u32::MAX, ..manifest.attachments[0].clone() }; 2];
        assert_refused(AttachmentManifest { attachments, ..manifest });
        assert_refused(AttachmentManifest { part_bytes: 0, ..manifest });
    }
}
