//! Steps: operations of several calls, which are repeated as a whole after any of the calls was parked.

use std::collections::BTreeSet;

use foldhash::HashMap;
use tangle_core::TangleId;

use super::Store;

#[derive(Default)]
pub(super) struct Step {
    used_tangles: smallvec::SmallVec<[TangleId; 2]>,
    /// The tangle of the first parked call.
    pub awaited_tangle: Option<TangleId>,
    /// The tangles of all parked calls.
    pub parked_tangles: Vec<TangleId>,
    /// The tangles whose load errors its calls have got. A repetition gets them again, or a step that ignores one failed
    /// read and is parked by another would alternate between the two for ever.
    pub failed_tangles: Vec<TangleId>,
    /// A step that has inserted posts cannot be repeated.
    pub has_inserted_posts: bool,
    /// After any insertion, also a repeatable one, the step must not fail for lack of capacity.
    pub is_admitted: bool,
}

#[derive(Default)]
pub(super) struct Steps {
    pub current: Option<Step>,
    /// By awaited tangle, the other graphs that its parked steps have read. They keep their pages, so that every
    /// repetition gets further whatever the size of the cache.
    retained_tangles: HashMap<TangleId, BTreeSet<TangleId>>,
}

impl Steps {
    pub fn record_use(&mut self, tangle: &TangleId) {
        if let Some(step) = self.current.as_mut().filter(|step| step.used_tangles.last() != Some(tangle)) {
            step.used_tangles.push(*tangle);
        }
    }

    pub fn is_retained(&self, tangle: &TangleId) -> bool {
        self.retained_tangles.values().any(|tangles| tangles.contains(tangle))
    }

    pub fn take_retained_tangles(&mut self, awaited_tangle: &TangleId) -> BTreeSet<TangleId> {
        self.retained_tangles.remove(awaited_tangle).unwrap_or_default()
    }
}

impl AsMut<Store> for Store {
    fn as_mut(&mut self) -> &mut Store {
        self
    }
}

impl Store {
    /// Whether the present step will be repeated, so that its outcome must not be recorded.
    pub fn is_step_parked(&self) -> bool {
        self.steps.current.as_ref().is_some_and(|step| step.awaited_tangle.is_some())
    }

    /// Runs `call`, which copes with its parked reads, and returns their tangles.
    pub fn list_parked_reads<O: AsMut<Store>>(owner: &mut O, call: impl FnOnce(&mut O)) -> Vec<TangleId> {
        let mut tangles = Vec::new();
        Self::try_step(owner, |owner| {
            call(owner);
            tangles.extend(owner.as_mut().steps.current.iter_mut().flat_map(|step| step.parked_tangles.drain(..)));
        });
        tangles
    }

    /// Runs `insert`, whose posts a repetition of the present step would find and not sign again.
    pub fn insert_repeatably<O: AsMut<Store>, T>(owner: &mut O, insert: impl FnOnce(&mut O) -> T) -> T {
        let had_inserted_posts = owner.as_mut().steps.current.as_ref().is_some_and(|step| step.has_inserted_posts);
        let output = insert(owner);
        owner.as_mut().steps.current.iter_mut().for_each(|step| step.has_inserted_posts = had_inserted_posts);
        output
    }

    /// Lets the present step insert posts although the write queue is full. They must complete an insertion that had room.
    pub fn admit_step(&mut self) {
        self.steps.current.iter_mut().for_each(|step| step.is_admitted = true);
    }

    /// Like [`Store::try_step`](Self::try_step), but a parked step fails with [`StoreError::Loading`](crate::StoreError::Loading).
    pub fn run_step<T>(&mut self, step: impl FnOnce(&mut Self) -> T) -> crate::Result<T> {
        let mut awaited_tangle = None;
        let output = Self::try_step(self, |store| {
            let output = step(store);
            awaited_tangle = store.steps.current.as_ref().and_then(|step| step.awaited_tangle);
            output
        });
        output.ok_or_else(|| crate::StoreError::Loading { tangle: awaited_tangle.expect("the step was parked") })
    }

    /// Runs `step`, and returns `None` if any of its calls on the store was parked, even one whose error it ignored. The
    /// caller repeats it after the next [`StoreEvent::Loaded`](crate::StoreEvent::Loaded).
    ///
    /// A parked step inserts no posts, and its other changes must be harmless to repeat. Once it has inserted posts, it may
    /// read only what it has read before, except in a nested step.
    pub fn try_step<O: AsMut<Store>, T>(owner: &mut O, step: impl FnOnce(&mut O) -> T) -> Option<T> {
        let outer = owner.as_mut().steps.current.replace(Step::default());
        let output = step(owner);
        let Self { steps, loads, .. } = owner.as_mut();
        let mut step = std::mem::replace(&mut steps.current, outer).expect("the step was started above");
        if step.awaited_tangle.is_some() {
            step.failed_tangles.drain(..).for_each(|tangle| loads.errors.cancel_expiry(&tangle));
        }
        if let Some(outer) = &mut steps.current {
            outer.failed_tangles.append(&mut step.failed_tangles);
            outer.has_inserted_posts |= step.has_inserted_posts;
            outer.is_admitted |= step.is_admitted;
        }
        let Some(awaited_tangle) = step.awaited_tangle else { return Some(output) };
        step.used_tangles.retain(|tangle| *tangle != awaited_tangle);
        steps.retained_tangles.entry(awaited_tangle).or_default().extend(step.used_tangles);
        None
    }
}
