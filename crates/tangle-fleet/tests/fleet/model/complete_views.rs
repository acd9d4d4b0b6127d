//! Recording complete views, and passing them on.

use tangle_fleet::Intervals;

use super::{Bug, Model, NAME, Store};

impl Model {
    pub(super) fn record_complete_view(&mut self, relay: usize) {
        let stamp = self.create_stamp(relay, self.stores[relay].view);
        let (is_recorded, store) = (!self.has_bug(Bug::NoCompleteView), &mut self.stores[relay]);
        let intervals = Intervals::new(&self.histories[store.view], NAME);
        store.complete_view = (store.complete_view.max(stamp.get_complete_view()))
            .filter(|&view| is_recorded && intervals.is_complete_view_needed(view));
    }

    pub(super) fn fetch_complete_view(&mut self, relay: usize, source: usize) {
        let Some((source, mut view, posts)) = self.stores[relay].complete_view_transfer.take() else {
            let Store { complete_view, posts, .. } = self.stores[source].clone();
            return self.stores[relay].complete_view_transfer = Some((source, complete_view, posts));
        };
        if self.has_bug(Bug::LateCompleteView) {
            view = self.stores[source].complete_view;
        }
        let (has_posts, store) = (!self.has_bug(Bug::CompleteViewWithoutPosts), &mut self.stores[relay]);
        store.posts.extend(posts.into_iter().filter(|_| has_posts));
        store.complete_view = store.complete_view.max(view);
    }

    /// Tells whether a store lacks a post that counts in an interval before that of its complete view.
    pub(super) fn has_false_complete_view(&self) -> bool {
        let list_acting = |view: usize| Intervals::new(&self.histories[view], NAME).get_acting_stores().to_vec();
        self.stores.iter().filter_map(|store| Some((store, store.complete_view? as usize))).any(|(store, last_view)| {
            self.counted_views.iter().any(|(&post, &view)| {
                !store.posts.contains(&post)
                    && (view + 1..=last_view).any(|later_view| list_acting(later_view) != list_acting(view))
                    && self.is_post_required(post)
            })
        })
    }

    /// Lets the included stores copy each other and exchange their complete views, and tells whether the acting ones are
    /// then complete. Each store then forgets its copies.
    pub fn is_complete_after_exchange(&mut self) -> bool {
        let relays = Vec::from_iter((0..self.stores.len()).filter(|&relay| self.is_included(relay)));
        self.synchronize_stores(&relays);
        let mut acting = relays.clone();
        acting.retain(|&relay| self.create_stamp(relay, self.stores[relay].view).is_acting);
        for &relay in &acting {
            relays.iter().flat_map(|&source| [source; 2]).for_each(|source| self.fetch_complete_view(relay, source));
            self.record_complete_view(relay);
        }
        let is_complete = acting.iter().all(|&relay| self.create_stamp(relay, self.stores[relay].view).is_complete);
        self.stores.iter_mut().for_each(|store| store.copies.clear());
        is_complete
    }
}
