//! Repeats a read of the node until it needs nothing from the disk.

use super::DeviceNode;

/// After this many attempts, a read waits for the disk. One that spans more tangles than the cache holds thus ends too.
const MAX_PARKED_ATTEMPTS: u32 = 256;

#[derive(Default)]
pub struct ParkedRead {
    attempt_count: u32,
}

impl ParkedRead {
    /// Returns `None` if any store call of `read` was parked. The node's change count rises when it can be repeated.
    pub fn try_run<T>(&mut self, node: &mut DeviceNode, read: impl FnOnce(&mut DeviceNode) -> T) -> Option<T> {
        let store = node.get_store_mut();
        let parked_count = store.get_parked_call_count();
        let was_parking = store.set_parking(self.attempt_count < MAX_PARKED_ATTEMPTS);
        let result = read(node);
        node.get_store_mut().set_parking(was_parking);
        let is_parked = node.get_store().get_parked_call_count() != parked_count;
        self.attempt_count = if is_parked { self.attempt_count + 1 } else { 0 };
        (!is_parked).then_some(result)
    }
}
