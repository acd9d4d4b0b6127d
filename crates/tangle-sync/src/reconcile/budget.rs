//! Limits how often peers can make a node compare a large tangle post by post.

use std::time::Duration;

use super::ReconcileError;
use crate::limits::{FREE_SCAN_POSTS, SCAN_BURST_POSTS, SCAN_POSTS_PER_SECOND};
use crate::token_bucket::{Rate, TokenBucket};

/// A token bucket of posts, shared by all of a node's channels. A peer can cause a restart with one short message, and
/// can open any number of channels.
#[derive(Clone, Default)]
pub struct ScanBudget {
    now: Duration,
    bucket: TokenBucket,
}

impl ScanBudget {
    pub fn set_time(&mut self, now: Duration) {
        self.now = now;
    }

    /// Admits one comparison of `post_count` posts, however large, unless the bucket is empty.
    pub(super) fn charge_scan(&mut self, post_count: u32) -> Result<(), ReconcileError> {
        if post_count <= FREE_SCAN_POSTS {
            return Ok(());
        }
        let rate = Rate::per_second(SCAN_POSTS_PER_SECOND.into(), SCAN_BURST_POSTS.into());
        self.bucket.take_tokens(post_count.into(), rate, self.now).map_err(|delay| ReconcileError::Overloaded {
            retry_after: delay + rate.get_refill_time(rate.burst_count / 2),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn empty_bucket_refuses_only_large_scans_until_the_retry_time() {
        let mut budget = ScanBudget::default();
        assert_eq!(budget.charge_scan(2 * SCAN_BURST_POSTS), Ok(()));
        assert_eq!(budget.charge_scan(FREE_SCAN_POSTS), Ok(()));
        let Err(ReconcileError::Overloaded { retry_after }) = budget.charge_scan(FREE_SCAN_POSTS + 1) else {
            panic!("the scan was admitted");
        };
        budget.set_time(retry_after);
        assert_eq!(budget.charge_scan(FREE_SCAN_POSTS + 1), Ok(()));
    }
}
