//! Frames: the records of one commit. A frame that a crash interrupted is discarded as a whole.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::record::{ENDS_FRAME, LogFile, Marker, Record, RecordKind, STARTS_FRAME, SlotBuilder, seal_record};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct LogPosition {
    pub segment: u32,
    pub offset: u32,
}

pub(crate) struct FrameBuilder {
    bytes: Vec<u8>,
    record_offsets: Vec<u32>,
    /// The slots of the next record.
    pub slots: SlotBuilder,
}

impl FrameBuilder {
    pub fn with_capacity(capacity: usize) -> Self {
        Self { bytes: Vec::with_capacity(capacity), record_offsets: Vec::new(), slots: SlotBuilder::default() }
    }

    pub fn add_record(&mut self, kind: RecordKind, metadata: &[&[u8]]) {
        self.record_offsets.push(self.bytes.len() as u32);
        self.slots.encode_record(kind, metadata, &mut self.bytes);
    }

    /// Returns the bytes to write at `position`, and their records.
    pub fn finish(mut self, marker: Marker, position: LogPosition) -> (Bytes, Vec<Record>) {
        if self.bytes.is_empty() {
            self.add_record(RecordKind::Empty, &[]);
        }
        let file = LogFile::Segment(position.segment);
        for &offset in &self.record_offsets {
            let start_flag = if offset == 0 { STARTS_FRAME } else { 0 };
            let end_flag = if Some(&offset) == self.record_offsets.last() { ENDS_FRAME } else { 0 };
            seal_record(
                &mut self.bytes[offset as usize..],
                marker,
                start_flag | end_flag,
                file,
                position.offset + offset,
            );
        }
        let bytes = Bytes::from(self.bytes);
        let decode_record =
            |offset: &u32| Record::decode(bytes.slice(*offset as usize..), file, position.offset + offset);
        let records = self.record_offsets.iter().filter_map(decode_record).collect();
        (bytes, records)
    }
}
