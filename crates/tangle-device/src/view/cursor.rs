//! A client's position in the events.

use std::fmt;
use std::str::FromStr;

use super::limits::MAX_CURSOR_DELETION_COUNT;

/// Where a client resumes its events. Its text form is the HTTP API's event ID.
///
/// Deleting a feed removes its events, so a sequence number alone does not tell which of those the client has had.
/// The renumbering of messages that damage has taken counts as a deletion too.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct EventCursor {
    /// The last sequence number that the client has passed.
    pub sequence: u64,
    /// Ascending. Each covers the deletions after the previous one.
    deletion_positions: Vec<DeletionPosition>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct DeletionPosition {
    deletion_sequence: u64,
    /// The client's sequence number at its first read after the deletion.
    position: u64,
}

impl EventCursor {
    #[must_use]
    pub(super) fn advance_to(&self, sequence: u64) -> Self {
        Self { sequence, ..self.clone() }
    }

    /// Notes that the client gets no further event of the feeds that were deleted up to `deletion_sequence`.
    pub(super) fn record_deletion(&mut self, deletion_sequence: u64) {
        if self.deletion_positions.last().is_none_or(|last| last.deletion_sequence < deletion_sequence) {
            self.deletion_positions.push(DeletionPosition { deletion_sequence, position: self.sequence });
            self.deletion_positions.drain(..self.deletion_positions.len().saturating_sub(MAX_CURSOR_DELETION_COUNT));
        }
    }

    /// Returns the client's sequence number at a deletion, if it has recorded one.
    pub(super) fn find_position(&self, deletion_sequence: u64) -> Option<u64> {
        let entry = self.deletion_positions.iter().find(|entry| entry.deletion_sequence >= deletion_sequence)?;
        Some(entry.position).filter(|position| *position < deletion_sequence)
    }
}

impl From<u64> for EventCursor {
    fn from(sequence: u64) -> Self {
        Self { sequence, deletion_positions: Vec::new() }
    }
}

impl fmt::Display for EventCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}", self.sequence)?;
        let mut entries = self.deletion_positions.iter();
        entries.try_for_each(|entry| write!(formatter, "-{}.{}", entry.deletion_sequence, entry.position))
    }
}

#[derive(Debug, thiserror::Error)]
#[error("the text is not an event ID")]
pub struct InvalidEventCursor;

impl FromStr for EventCursor {
    type Err = InvalidEventCursor;

    fn from_str(text: &str) -> Result<Self, InvalidEventCursor> {
        let parse_entry = |text: &str| {
            let (deletion_sequence, position) = text.split_once('.')?;
            Some(DeletionPosition {
                deletion_sequence: deletion_sequence.parse().ok()?,
                position: position.parse().ok()?,
            })
        };
        let mut fields = text.splitn(1 + MAX_CURSOR_DELETION_COUNT, '-');
        let sequence = fields.next().and_then(|text| text.parse().ok()).ok_or(InvalidEventCursor)?;
        Ok(Self {
            sequence,
            deletion_positions: fields.map(parse_entry).collect::<Option<_>>().ok_or(InvalidEventCursor)?,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_text_form_keeps_the_latest_deletions() {
        let mut cursor = EventCursor::from(0);
        assert_eq!(cursor.to_string(), "0");
        for index in 1..=100 {
            cursor = cursor.advance_to(10 * index);
            cursor.record_deletion(10 * index + 5);
            assert_eq!(cursor.to_string().parse::<EventCursor>().unwrap(), cursor);
        }
        assert_eq!(
            [15, 995, 1005, 1015].map(|deletion| cursor.find_position(deletion)),
            [None, Some(990), Some(1000), None]
        );
        for text in ["", "-1", "1-", "1-2", "1-2.x", &format!("{cursor}-2000.1000")] {
            assert!(text.parse::<EventCursor>().is_err(), "{text}");
        }
    }
}
