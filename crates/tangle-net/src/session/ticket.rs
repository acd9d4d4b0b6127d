//! Single-use tickets, by which a server accepts each first flight at most once without a clock or a disk.

use std::collections::VecDeque;

use crate::limits::MAX_SESSION_TICKETS;

/// A serial number and its MAC. Each handshake gives the client one for its next connection.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SessionTicket {
    pub(super) number: u64,
    pub(super) mac: [u8; 32],
}

pub(super) struct TicketIssuer {
    /// Random for each process, so a restart invalidates all tickets together with the record of their use.
    key: [u8; 32],
    issued_count: u64,
    /// One bit for each ticket from `64 * first_word_index` on, which is set until it is redeemed.
    unused: VecDeque<u64>,
    first_word_index: u64,
}

impl TicketIssuer {
    pub fn new() -> Self {
        Self { key: rand::random(), issued_count: 0, unused: VecDeque::new(), first_word_index: 0 }
    }

    pub fn issue_ticket(&mut self) -> SessionTicket {
        let number = self.issued_count;
        self.issued_count += 1;
        if number.is_multiple_of(64) {
            if self.unused.len() == MAX_SESSION_TICKETS / 64 {
                self.unused.pop_front();
                self.first_word_index += 1;
            }
            self.unused.push_back(u64::MAX);
        }
        SessionTicket { number, mac: self.compute_mac(number).into() }
    }

    /// Returns true at most once for each issued ticket.
    pub fn redeem_ticket(&mut self, ticket: SessionTicket) -> bool {
        let index = (ticket.number / 64).checked_sub(self.first_word_index);
        // `blake3::Hash` compares in constant time.
        let index = index.filter(|_| self.compute_mac(ticket.number) == ticket.mac);
        let Some(word) = index.and_then(|index| self.unused.get_mut(index as usize)) else { return false };
        let bit = 1 << (ticket.number % 64);
        std::mem::replace(word, *word & !bit) & bit != 0
    }

    fn compute_mac(&self, number: u64) -> blake3::Hash {
        blake3::keyed_hash(&self.key, &number.to_be_bytes())
    }
}
