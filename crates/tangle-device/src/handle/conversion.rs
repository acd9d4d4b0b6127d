//! Converting a feed to post format 2.

use std::time::Duration;

use tangle_core::TangleId;

use super::Device;
use crate::error::AccessError;
use crate::{DeviceNode, Result, Successors};

/// How long a conversion waits for a relay to take the successor.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(60);

impl Device {
    /// Returns the converted feeds. Most other methods take one tangle.
    pub fn get_successors(&self) -> &Successors {
        &self.0.successors
    }

    /// Converts a feed that the person owns to post format 2, and returns its successor. A repeated call
    /// continues an interrupted one.
    ///
    /// When online, it catches up first, and tells the members only once a relay has taken the successor.
    pub async fn convert_feed(&self, feed: TangleId) -> Result<TangleId> {
        let feed = self.call(move |node, _| node.resolve_converted_feed(feed)).await?;
        self.catch_up_on_feed(feed).await?;
        let successor = self.prepare_successor(feed).await?;
        let has_answer =
            move |node: &mut DeviceNode| node.is_successor_uploaded(&successor) || node.is_feed_refused(&successor);
        self.wait_while(UPLOAD_TIMEOUT, DeviceNode::is_relay_expected, has_answer).await?;
        if self.call(move |node, _| Ok(node.is_relay_expected() && !node.is_successor_uploaded(&successor))).await? {
            return Err(AccessError::SuccessorNotUploaded { successor }.into());
        }
        // Members may have joined during the upload.
        let successor = self.prepare_successor(feed).await?;
        self.call_and_commit(move |node, now| node.finish_conversion(now, feed, successor)).await?;
        Ok(successor)
    }

    async fn prepare_successor(&self, feed: TangleId) -> Result<TangleId> {
        loop {
            if let Some(successor) = self.call_and_commit(move |node, now| node.prepare_conversion(now, feed)).await? {
                return Ok(successor);
            }
        }
    }
}
