//! Repeats a read of the node until it needs nothing from the disk.

use super::DeviceNode;

#[derive(Default)]
pub struct ParkedRead {}

impl AsMut<tangle_store::Store> for DeviceNode {
    fn as_mut(&mut self) -> &mut tangle_store::Store {
        self.get_store_mut()
    }
}

impl ParkedRead {
    /// Returns `None` if any store call of `read` was parked. The node's change count rises when it can be repeated.
    pub fn try_run<T>(&mut self, node: &mut DeviceNode, read: impl FnOnce(&mut DeviceNode) -> T) -> Option<T> {
        let _guard = tangle_store::Store::forbid_blocking();
        tangle_store::Store::try_step(node, read)
    }
}
