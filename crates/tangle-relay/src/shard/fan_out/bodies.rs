//! The messages of waiting broadcasts, each stored once. An atomic reference count would wait for the copy before it.

/// An index into [`Bodies`].
#[derive(Clone, Copy)]
pub(super) struct BodyId(usize);

#[derive(Default)]
pub(super) struct Bodies {
    /// Each message with its reference count. Free slots are empty.
    slots: Vec<(Box<[u8]>, usize)>,
    free_slots: Vec<usize>,
    pub byte_count: usize,
}

impl Bodies {
    /// Stores `body` with one reference.
    pub fn insert_body(&mut self, body: &[u8]) -> BodyId {
        let index = self.free_slots.pop().unwrap_or_else(|| {
            self.slots.push(Default::default());
            self.slots.len() - 1
        });
        self.slots[index] = (body.into(), 1);
        self.byte_count += body.len();
        BodyId(index)
    }

    pub fn get_body(&self, id: BodyId) -> &[u8] {
        &self.slots[id.0].0
    }

    pub fn add_reference(&mut self, id: BodyId) {
        self.slots[id.0].1 += 1;
    }

    pub fn remove_reference(&mut self, id: BodyId) {
        let (body, reference_count) = &mut self.slots[id.0];
        *reference_count -= 1;
        if *reference_count == 0 {
            self.byte_count -= std::mem::take(body).len();
            self.free_slots.push(id.0);
        }
    }
}
