//! The rule that decides what a store does with the bytes of one message or edit, given its changes.

/// What a message's changes mean for one of its entries on this store.
#[derive(Clone, Copy, Debug)]
pub(super) enum Verdict {
    Banned {
        /// Whether the store is a holder of retained copies: a home, or a device of the author.
        is_retained: bool,
        /// Whether the store fetches the bytes despite the ban: for a restore, or as a relay for an edit that the erasing
        /// changes lack in their pasts.
        is_demanded: bool,
    },
    Restored(Restore),
    /// A revocation has voided the message's only deletion, which version 0.1 wrote.
    Void,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Restore {
    /// Whether this device signed the restore, or signed the entry and knows of no revocation of the restore's signer.
    pub is_uploader: bool,
    /// Whether the restore arrived together with the erasing change, so that the entry never got a marker.
    pub has_skipped_ban: bool,
    /// Whether the restore is applied for the first time.
    pub is_new: bool,
}

/// What the store has of the entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct StoredCopy {
    pub has_bytes: bool,
    pub is_withheld: bool,
    /// Whether it has been served again since the last deletion or removal.
    pub is_lifted: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Action {
    None,
    /// Ban the entry, and erase its bytes.
    Erase,
    /// Ban the entry, and keep its bytes.
    Retain,
    /// Withhold the entry and demand it, until a peer supplies it.
    AwaitSupply,
    /// Serve what is stored, and demand the rest.
    Serve,
}

impl Verdict {
    /// Returns false if [`decide_action`] gives [`Action::None`] for every copy without a marker.
    pub fn concerns_served_entry(self) -> bool {
        match self {
            Self::Banned { .. } => true,
            Self::Restored(restore) => restore.has_skipped_ban || (restore.is_uploader && restore.is_new),
            Self::Void => false,
        }
    }

    /// Tells whether the store fetches what `copy` lacks, and keeps it banned. A device that retains a text also fetches
    /// its files, because a restore needs them and the homes' copies expire first.
    pub fn demands_banned_bytes(self, copy: StoredCopy, is_device: bool) -> bool {
        match self {
            Self::Banned { is_retained, is_demanded } => is_demanded || (is_device && is_retained && copy.has_bytes),
            Self::Restored(_) | Self::Void => false,
        }
    }
}

pub(super) fn decide_action(verdict: Verdict, copy: StoredCopy) -> Action {
    match verdict {
        _ if !copy.is_withheld && !verdict.concerns_served_entry() => Action::None,
        Verdict::Banned { is_retained: false, is_demanded: false } if copy.has_bytes => Action::Erase,
        Verdict::Banned { .. } => Action::Retain,
        Verdict::Restored(Restore { is_uploader, is_new, .. }) => match copy {
            StoredCopy { is_lifted: true, is_withheld: false, .. } if !(is_uploader && is_new) => Action::None,
            StoredCopy { has_bytes: true, is_lifted, .. } if is_lifted || is_uploader => Action::Serve,
            _ => Action::AwaitSupply,
        },
        Verdict::Void if copy.has_bytes => Action::Serve,
        Verdict::Void => Action::AwaitSupply,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn iterate_flags() -> impl Iterator<Item = [bool; 3]> + Clone {
        (0..8).map(|bits| [1, 2, 4].map(|bit| bits & bit != 0))
    }

    /// Yields every input of [`decide_action`].
    fn iterate_inputs() -> impl Iterator<Item = (Verdict, StoredCopy)> {
        let verdicts = iterate_flags().flat_map(|[first, second, third]| {
            let restore = Restore { is_uploader: first, has_skipped_ban: second, is_new: third };
            [Verdict::Banned { is_retained: first, is_demanded: second }, Verdict::Restored(restore), Verdict::Void]
        });
        let copies =
            iterate_flags().map(|[has_bytes, is_withheld, is_lifted]| StoredCopy { has_bytes, is_withheld, is_lifted });
        verdicts.flat_map(move |verdict| copies.clone().map(move |copy| (verdict, copy)))
    }

    fn apply_rule(verdict: Verdict, copy: StoredCopy) -> StoredCopy {
        match decide_action(verdict, copy) {
            Action::None => copy,
            Action::Erase => StoredCopy { has_bytes: false, is_withheld: true, ..copy },
            Action::Retain | Action::AwaitSupply => StoredCopy { is_withheld: true, ..copy },
            Action::Serve => StoredCopy { is_withheld: false, is_lifted: true, ..copy },
        }
    }

    #[test]
    fn every_input_satisfies_the_guarantees_of_erasure() {
        for (verdict, copy) in iterate_inputs() {
            let result = apply_rule(verdict, copy);
            let is_correct = match verdict {
                // A banned entry is never served, and only a holder or a requester keeps it.
                Verdict::Banned { is_retained, is_demanded } => {
                    result.is_withheld && result.has_bytes == (copy.has_bytes && (is_retained || is_demanded))
                }
                // A restore erases nothing. It publishes a copy that a ban covered only if that is the uploader's own or has
                // been supplied again, and then always.
                Verdict::Restored(restore) => {
                    let is_covered = copy.is_withheld || restore.has_skipped_ban;
                    let is_served = result.has_bytes && !result.is_withheld;
                    result.has_bytes == copy.has_bytes
                        && is_served == (copy.has_bytes && (!is_covered || restore.is_uploader || copy.is_lifted))
                }
                Verdict::Void => result.has_bytes == copy.has_bytes && !(result.has_bytes && result.is_withheld),
            };
            assert!(is_correct, "{verdict:?} turns {copy:?} into {result:?}");
            // A crash repeats the step.
            assert_eq!(apply_rule(verdict, result), result, "{verdict:?} is not idempotent for {copy:?}");
        }
    }
}
