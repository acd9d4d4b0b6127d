//! Changes bytes in the files of a store.

use std::collections::BTreeMap;

use anyhow::Result;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use tangle_store::{Disk, FileName};
use tangle_virtual::HostId;

use super::world::World;

const SIGNATURE_BYTES: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Damage {
    InvertedByte,
    /// Destroys one content or merge post, each of which has a checksum of its own.
    ZeroedSignature,
    /// The same, for a post that is in the outbox of the damaged device.
    ZeroedUnsavedSignature,
    /// May span several records.
    ZeroedRange,
}

impl World {
    /// Damages a random file, and finds the posts whose record that can be in by their signatures.
    pub fn inject_damage(&mut self, host: HostId, damage: Damage) -> Result<()> {
        let machine = &mut self.machines[host.0];
        machine.repair_disk();
        let get_weight = |name: &FileName| match name {
            FileName::Segment(_) | FileName::Pack(_) => 6,
            FileName::Format | FileName::Reserve | FileName::LastSegment(_) => 0,
            _ => 1,
        };
        let Ok(&name) = machine.disk.list_files()?.choose_weighted(&mut self.rng, get_weight) else { return Ok(()) };
        let bytes = machine.disk.read_to_end(name, 0)?;
        let posts = self.ledger.model.iterate_valid_posts();
        let ids: BTreeMap<_, _> = posts.map(|post| (post.signature().0, post.id())).collect();
        let find_id = |start: usize| bytes[start..].first_chunk().and_then(|signature| ids.get(signature));

        let is_content = |id| self.ledger.model.get_valid_post(id).is_some_and(|post| !post.kind().is_control());
        let is_unsaved = |id: &_| machine.unsaved_posts.iter().any(|(_, unsaved_id)| unsaved_id == id);
        let offsets = (0..bytes.len()).filter(|offset| match damage {
            Damage::ZeroedSignature => find_id(*offset).is_some_and(is_content),
            Damage::ZeroedUnsavedSignature => find_id(*offset).is_some_and(|id| is_content(id) && is_unsaved(id)),
            Damage::InvertedByte | Damage::ZeroedRange => true,
        });
        let Some(start) = offsets.choose(&mut self.rng) else { return Ok(()) };
        let length = match damage {
            Damage::InvertedByte => 1,
            Damage::ZeroedSignature | Damage::ZeroedUnsavedSignature => SIGNATURE_BYTES,
            Damage::ZeroedRange => self.rng.random_range(8..=512),
        };
        let mut replacement = vec![0; length.min(bytes.len() - start)];
        if damage == Damage::InvertedByte {
            replacement[0] = !bytes[start];
        }
        machine.disk.write_at(name, start as u64, &replacement)?;
        machine.disk.sync_file(name)?;
        (machine.is_damaged, machine.has_lost_posts) = (true, true);
        self.replicated_posts.remove_holder(host);

        let neighbors = [(0..=start).rev().find_map(find_id), (start..bytes.len()).find_map(find_id)];
        machine.posts_near_damage = neighbors.into_iter().flatten().copied().collect();
        tracing::info!("{damage:?} at {start}..{} of {name}, near {:?}", start + length, machine.posts_near_damage);
        Ok(())
    }
}
