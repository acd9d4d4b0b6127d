//! A block cache of fixed size.

use std::sync::{Mutex, PoisonError};

use foldhash::HashMap;

use super::block::Block;

/// A run's number and an offset in its file. A process never reuses a run's number.
type BlockId = (u32, u64);

/// Approximates least-recently-used eviction with two generations, so that no behaviour depends on hash order.
pub(super) struct BlockCache {
    generation_bytes: usize,
    generations: Mutex<Generations>,
}

#[derive(Default)]
struct Generations {
    young: HashMap<BlockId, Block>,
    young_bytes: usize,
    old: HashMap<BlockId, Block>,
}

impl BlockCache {
    pub fn new(capacity_bytes: usize) -> Self {
        Self { generation_bytes: capacity_bytes / 2, generations: Mutex::default() }
    }

    pub fn get_block(&self, id: BlockId) -> Option<Block> {
        let mut generations = self.generations.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(block) = generations.young.get(&id) {
            return Some(block.clone());
        }
        let block = generations.old.remove(&id)?;
        drop(generations);
        self.insert_block(id, block.clone());
        Some(block)
    }

    pub fn insert_block(&self, id: BlockId, block: Block) {
        let mut generations = self.generations.lock().unwrap_or_else(PoisonError::into_inner);
        if generations.young_bytes + block.get_byte_count() > self.generation_bytes {
            (generations.old, generations.young_bytes) = (std::mem::take(&mut generations.young), 0);
        }
        generations.young_bytes += block.get_byte_count();
        generations.young.insert(id, block);
    }
}
