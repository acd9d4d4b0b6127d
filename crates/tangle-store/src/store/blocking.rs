//! Marks the code that must not wait for the disk: everything that runs on a node's thread.
//!
//! There, a call that needs the disk starts a job and fails with [`StoreError::Loading`](crate::StoreError::Loading).
//! With debug assertions, both disks panic on any call that could wait.

use std::cell::Cell;
use std::marker::PhantomData;

thread_local! {
    static MAY_BLOCK: Cell<bool> = const { Cell::new(true) };
}

/// Restores the thread's previous mode when it is dropped.
#[must_use]
pub struct BlockingGuard {
    previous: bool,
    thread: PhantomData<*const ()>,
}

impl Drop for BlockingGuard {
    fn drop(&mut self) {
        MAY_BLOCK.set(self.previous);
    }
}

impl crate::Store {
    /// Keeps stores from waiting for their disks on this thread. It has no effect on a target that cannot unwind, such as a
    /// browser's worker: a graph cannot be parked there, so the disk must answer every read at once.
    pub fn forbid_blocking() -> BlockingGuard {
        BlockingGuard { previous: MAY_BLOCK.replace(cfg!(panic = "abort")), thread: PhantomData }
    }
}

pub(crate) fn may_block() -> bool {
    MAY_BLOCK.get()
}

#[track_caller]
pub(crate) fn assert_may_block() {
    debug_assert!(
        may_block(),
        "a node's thread waits for the disk; a step must read before it signs (docs/development/graph.md)"
    );
}
