//! Which control posts a revocation of their author had not seen.

use std::cell::RefCell;
use std::rc::Rc;

use foldhash::HashMap;

use crate::Graph;
use crate::authorization::{NONE, Proofs};

type Endings = Rc<[u32]>;

/// Its arguments and results are control indexes.
pub(crate) struct Lateness<'a> {
    feed: &'a Graph,
    /// By key grant and role grant: the revocations in the log that end either.
    endings: RefCell<HashMap<[u32; 2], Endings>>,
    late_posts: RefCell<HashMap<u32, bool>>,
}

impl<'a> Lateness<'a> {
    pub fn new(feed: &'a Graph) -> Self {
        Self { feed, endings: RefCell::default(), late_posts: RefCell::default() }
    }

    /// Iterates over the other revocations that end a proof of `control`.
    pub fn iterate_endings(&self, control: u32) -> impl Iterator<Item = u32> + use<> {
        let (feed, authority) = (self.feed, &self.feed.authority);
        let proofs @ Proofs { key_grant, role_grant } = authority.get_control(control).proofs;
        let list_endings = || {
            let endings = if role_grant == NONE { Vec::new() } else { authority.list_ending_revocations(proofs, 0) };
            endings.into_iter().filter(|&ending| feed.contains_control_index(ending)).collect()
        };
        let endings = self.endings.borrow_mut().entry([key_grant, role_grant]).or_insert_with(list_endings).clone();
        (0..endings.len()).map(move |position| endings[position]).filter(move |&ending| ending != control)
    }

    /// Tells whether R3 or R4 would cancel `control` if it were a grant.
    pub fn is_late(&self, control: u32) -> bool {
        let is_unseen = |ending| !self.feed.authority.has_seen_control(ending, control);
        *self.late_posts.borrow_mut().entry(control).or_insert_with(|| self.iterate_endings(control).any(is_unseen))
    }

    /// Iterates over the revocations that end a proof of `control` and are not late. A backdated one displaces nothing.
    pub fn iterate_timely_endings(&self, control: u32) -> impl Iterator<Item = u32> {
        self.iterate_endings(control).filter(|&ending| !self.is_late(ending))
    }

    /// Tells whether `control` is late by a revocation that is not late itself.
    pub fn is_dropped(&self, control: u32) -> bool {
        self.iterate_timely_endings(control).any(|ending| !self.feed.authority.has_seen_control(ending, control))
    }
}
