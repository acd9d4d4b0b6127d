//! Records: a big-endian `u16` with the kind in its top 3 bits and the length in the rest, then that many bytes.

use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use zeroize::Zeroizing;

use super::SessionError;

pub(super) const HEADER_BYTES: usize = 2;
const LENGTH_BITS: u32 = 13;

/// A receiver can use nothing of an incomplete record, and this much takes one second at 32 kbit/s.
pub(super) const MAX_PLAINTEXT_BYTES: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RecordKind {
    Data,
    /// Encrypted with the key in the client's first handshake message.
    EarlyData,
    /// A message of the Noise pattern XX.
    Handshake,
    /// A message of the Noise pattern IK.
    EarlyHandshake,
    /// The server cannot decrypt the first IK message.
    WrongKey,
    /// Names the connection that this TCP socket continues.
    Join,
    /// Ends a connection on QUIC, where the end of the stream means that TCP continues it.
    Close,
}

impl RecordKind {
    const ALL: [Self; 7] =
        [Self::Data, Self::EarlyData, Self::Handshake, Self::EarlyHandshake, Self::WrongKey, Self::Join, Self::Close];
}

fn encode_header(kind: RecordKind, length: usize) -> [u8; HEADER_BYTES] {
    ((kind as u16) << LENGTH_BITS | length as u16).to_be_bytes()
}

pub(super) fn append_record(kind: RecordKind, content: &[u8], output: &mut Vec<u8>) {
    output.extend(encode_header(kind, content.len()));
    output.extend_from_slice(content);
}

/// Returns the length, header included, of the record at the start of `input`, or that of a header if it is incomplete.
pub(super) fn get_record_length(input: &[u8]) -> usize {
    HEADER_BYTES + input.first_chunk().map_or(0, |header| usize::from(u16::from_be_bytes(*header)) % (1 << LENGTH_BITS))
}

/// Splits a complete record into its kind and its content.
pub(super) fn parse_record(record: &[u8]) -> Result<(RecordKind, &[u8]), SessionError> {
    let kind = RecordKind::ALL.get(usize::from(record[0] >> (LENGTH_BITS - 8)));
    Ok((*kind.ok_or(SessionError::UnexpectedRecord)?, &record[HEADER_BYTES..]))
}

/// One direction's encryption. The nonce counts on when the early key is replaced, so a removed record is detected.
#[derive(Default)]
pub(super) struct RecordCipher {
    key: Zeroizing<[u8; 32]>,
    record_count: u64,
}

impl RecordCipher {
    pub fn set_key(&mut self, key: [u8; 32]) {
        *self.key = key;
    }

    /// The expanded key takes 544 bytes and costs nothing to rebuild, so a connection does not store it.
    fn prepare_record(&mut self) -> (LessSafeKey, Nonce) {
        let mut nonce = [0; 12];
        nonce[4..].copy_from_slice(&self.record_count.to_le_bytes());
        self.record_count += 1;
        let key = UnboundKey::new(&CHACHA20_POLY1305, &*self.key).expect("a ChaCha20 key has 32 bytes");
        (LessSafeKey::new(key), Nonce::assume_unique_for_key(nonce))
    }

    pub fn seal_record(&mut self, kind: RecordKind, plaintext: &[u8], output: &mut Vec<u8>) {
        let (key, nonce) = self.prepare_record();
        output.extend(encode_header(kind, plaintext.len() + CHACHA20_POLY1305.tag_len()));
        let start = output.len();
        output.extend_from_slice(plaintext);
        let tag = key.seal_in_place_separate_tag(nonce, Aad::empty(), &mut output[start..]);
        output.extend_from_slice(tag.expect("a record is below the cipher's length limit").as_ref());
    }

    /// Appends the plaintext of a record's `content` to `output`.
    pub fn open_record(&mut self, content: &[u8], output: &mut bytes::BytesMut) -> Result<(), SessionError> {
        let ((key, nonce), start) = (self.prepare_record(), output.len());
        output.extend_from_slice(content);
        let length = key.open_in_place(nonce, Aad::empty(), &mut output[start..]).map(|plaintext| plaintext.len());
        output.truncate(start + length.unwrap_or(0));
        length.map(drop).map_err(|_| SessionError::ModifiedRecord)
    }
}
