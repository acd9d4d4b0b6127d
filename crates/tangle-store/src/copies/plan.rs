//! The rule that keeps an unsaved post in both the log and the file `copies`.

use std::collections::BTreeSet;

/// A piece of a post that has a record of its own, and so can be lost or erased alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Item {
    /// The signed header, with a body that is never erased, after the identity posts that entered the log with it.
    Header,
    Body,
    Slice(u32),
}

const HEADER_CODE: u32 = u32::MAX;
const BODY_CODE: u32 = u32::MAX - 1;

impl Item {
    pub(super) fn to_code(self) -> u32 {
        match self {
            Self::Header => HEADER_CODE,
            Self::Body => BODY_CODE,
            Self::Slice(id) => id,
        }
    }

    pub(super) fn from_code(code: u32) -> Self {
        match code {
            HEADER_CODE => Self::Header,
            BODY_CODE => Self::Body,
            id => Self::Slice(id),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Transfer {
    ToCopy(Item),
    ToLog(Item),
}

/// Lists the transfers after which the log and the copy of an unsaved post have the same items. Of a post that
/// `is_withheld`, only the header moves, so that no transfer undoes an erasure.
pub(crate) fn plan_transfers(logged: &BTreeSet<Item>, copied: &BTreeSet<Item>, is_withheld: bool) -> Vec<Transfer> {
    let items = logged.symmetric_difference(copied).filter(|item| **item == Item::Header || !is_withheld);
    items.map(|&item| if logged.contains(&item) { Transfer::ToCopy(item) } else { Transfer::ToLog(item) }).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Covers every pair of subsets of four items.
    #[test]
    fn transfers_lose_no_item_and_move_no_withheld_bytes() {
        let items = [Item::Header, Item::Body, Item::Slice(0), Item::Slice(7)];
        let select_items =
            |mask: u32| BTreeSet::from_iter((0..4).filter(|bit| mask >> bit & 1 == 1).map(|bit| items[bit]));
        for mask in 0..1 << 9 {
            let (former_logged, former_copied) = (select_items(mask), select_items(mask >> 4));
            let (mut logged, mut copied, is_withheld) = (former_logged.clone(), former_copied.clone(), mask >> 8 == 1);
            for transfer in plan_transfers(&logged, &copied, is_withheld) {
                match transfer {
                    Transfer::ToCopy(item) => assert!(logged.contains(&item) && copied.insert(item)),
                    Transfer::ToLog(item) => assert!(copied.contains(&item) && logged.insert(item)),
                }
            }
            for item in items {
                let (was_logged, was_copied) = (former_logged.contains(&item), former_copied.contains(&item));
                let expected = match is_withheld && item != Item::Header {
                    true => (was_logged, was_copied),
                    false => (was_logged || was_copied, was_logged || was_copied),
                };
                assert_eq!((logged.contains(&item), copied.contains(&item)), expected, "{item:?}, mask {mask:b}");
                assert_eq!(Item::from_code(item.to_code()), item);
            }
            assert_eq!(plan_transfers(&logged, &copied, is_withheld), []);
        }
    }
}
