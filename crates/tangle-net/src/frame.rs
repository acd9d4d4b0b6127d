//! Frames: a LEB128 length and that many bytes. An empty frame is a heartbeat.

use bytes::{Buf, BufMut, Bytes, BytesMut};
use tangle_sync::limits::MAX_FRAME_BYTES;

/// The longest length prefix. It holds 28 bits.
const MAX_PREFIX_BYTES: usize = 4;
const _: () = assert!(MAX_FRAME_BYTES < 1 << (7 * MAX_PREFIX_BYTES));

/// The first allocation of a send queue, which holds a few live posts.
const INITIAL_QUEUE_BYTES: usize = 1000;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum FrameError {
    #[error("a frame of {0} bytes exceeds the limit of {MAX_FRAME_BYTES} bytes")]
    TooLarge(usize),
    #[error("a frame's length prefix exceeds {MAX_PREFIX_BYTES} bytes")]
    PrefixTooLong,
}

/// Appends the concatenation of `parts` to `queue` as one frame.
pub(crate) fn encode_frame(parts: &[&[u8]], queue: &mut BytesMut) -> Result<(), FrameError> {
    let mut length: usize = parts.iter().map(|part| part.len()).sum();
    if length > MAX_FRAME_BYTES {
        return Err(FrameError::TooLarge(length));
    }
    queue.reserve((MAX_PREFIX_BYTES + length).max(INITIAL_QUEUE_BYTES.saturating_sub(queue.len())));
    while length >= 0x80 {
        queue.put_u8(length as u8 | 0x80);
        length >>= 7;
    }
    queue.put_u8(length as u8);
    parts.iter().for_each(|part| queue.extend_from_slice(part));
    Ok(())
}

/// Returns the position of the first frame's content in `buffer`, once its length prefix is complete.
pub(crate) fn locate_frame(buffer: &[u8]) -> Result<Option<std::ops::Range<usize>>, FrameError> {
    let mut length = 0;
    for index in 0..MAX_PREFIX_BYTES {
        let Some(&byte) = buffer.get(index) else { return Ok(None) };
        length |= usize::from(byte & 0x7f) << (7 * index);
        if byte >= 0x80 {
            continue;
        }
        if length > MAX_FRAME_BYTES {
            return Err(FrameError::TooLarge(length));
        }
        return Ok(Some(index + 1..index + 1 + length));
    }
    Err(FrameError::PrefixTooLong)
}

/// Removes the first frame from `buffer` if it is complete. The declared length allocates nothing.
pub(crate) fn decode_frame(buffer: &mut BytesMut) -> Result<Option<Bytes>, FrameError> {
    let Some(range) = locate_frame(buffer)?.filter(|range| range.end <= buffer.len()) else { return Ok(None) };
    buffer.advance(range.start);
    Ok(Some(buffer.split_to(range.len()).freeze()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_decode_when_bytes_arrive_one_at_a_time() {
        let expected = [0, 1, 127, 128, 16_383, 16_384, MAX_FRAME_BYTES].map(|length| vec![length as u8; length]);
        let mut encoded = BytesMut::new();
        for frame in &expected {
            let (head, tail) = frame.split_at(frame.len() / 2);
            encode_frame(&[head, tail], &mut encoded).unwrap();
        }
        let (mut buffer, mut decoded) = (BytesMut::new(), Vec::new());
        for byte in encoded {
            buffer.put_u8(byte);
            decoded.extend(decode_frame(&mut buffer).unwrap());
        }
        assert_eq!(decoded, expected);
        assert!(buffer.is_empty());
    }

    #[test]
    fn oversized_frames_are_refused_from_their_prefix() {
        let decode = |bytes: &[u8]| decode_frame(&mut BytesMut::from(bytes));
        assert_eq!(decode(&[0xff, 0xff, 0xff, 0x7f]), Err(FrameError::TooLarge((1 << 28) - 1)));
        assert_eq!(decode(&[0x80; 4]), Err(FrameError::PrefixTooLong));
        let result = encode_frame(&[&vec![0; MAX_FRAME_BYTES], b"x"], &mut BytesMut::new());
        assert_eq!(result, Err(FrameError::TooLarge(MAX_FRAME_BYTES + 1)));
    }
}
