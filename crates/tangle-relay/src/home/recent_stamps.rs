//! Signing again as soon as a recent receipt's stamp has improved, so that a new view delays no save until its gateway asks again.

use std::collections::VecDeque;
use std::time::Duration;

use tangle_core::{PostId, TangleId};
use tangle_fleet::Stamp;

use super::Client;
use crate::limits::{INCOMPLETE_SAVE_DELAY, MAX_RECENT_STAMPS};
use crate::mesh::Mesh;
use crate::replication::Replication;

type Request = (Client, (TangleId, PostId));

#[derive(Default)]
pub(super) struct RecentStamps {
    /// Ascending by time.
    stamps: VecDeque<(Duration, Request, Stamp)>,
}

impl RecentStamps {
    pub fn add_stamp(&mut self, now: Duration, request: Request, stamp: Stamp) {
        if self.stamps.len() >= MAX_RECENT_STAMPS {
            self.stamps.pop_front();
        }
        self.stamps.push_back((now, request, stamp));
    }

    pub fn remove_expired_stamps(&mut self, now: Duration) {
        self.stamps.drain(..self.stamps.partition_point(|(time, ..)| now >= *time + INCOMPLETE_SAVE_DELAY));
    }

    /// Returns the requests for which the store now acts in another interval, or has become complete.
    pub fn take_outdated_requests(&mut self, mesh: &Mesh, replication: &mut Replication) -> Vec<Request> {
        let mut requests = Vec::new();
        if !replication.take_stamp_change() {
            return requests;
        }
        let (store, view) = (mesh.fleet.get_store(), mesh.fleet.get_adopted_view());
        self.stamps.retain_mut(|(_, request, signed)| {
            // Only another view can improve on such a stamp.
            if signed.is_acting && signed.is_complete && (signed.store, Some(signed.view)) == (store, view) {
                return true;
            }
            let (_, (tangle, _)) = request;
            let stamp = replication.create_receipt_stamp(mesh, tangle, &replication.get_intervals(mesh, tangle));
            let is_same =
                signed.is_acting && signed.has_same_interval(&stamp) && signed.is_complete >= stamp.is_complete;
            if stamp.is_acting && is_same {
                signed.view = stamp.view;
            }
            requests.extend((stamp.is_acting && !is_same).then_some(*request));
            !stamp.is_acting || is_same
        });
        requests
    }
}
