//! The channels on which a revocation reaches the homes.

use std::collections::BTreeSet;

use tangle_core::TangleId;
use tangle_sync::{ChannelId, ConnectionId, Io, Salt};

use crate::Result;
use crate::node::Context;
use crate::node::final_heads::list_final_heads;
use crate::node::outbox::Outbox;
use crate::node::subscriptions::Subscriptions;

/// Opens the channels that carry a revocation and its past.
pub(super) struct RevocationUploader<'a> {
    pub gateway: (ConnectionId, Salt),
    pub outbox: &'a Outbox,
    pub subscriptions: &'a Subscriptions,
    /// The tangles whose homes take no post without the final heads.
    pub heads_requests: &'a BTreeSet<TangleId>,
}

impl RevocationUploader<'_> {
    /// `index` is the revocation's. The heads are final as for `HeadsRequest::AwaitingRevocation`.
    pub fn open_channel(
        &self,
        context: &mut Context,
        io: &mut dyn Io,
        tangle: TangleId,
        index: u32,
    ) -> Result<ChannelId> {
        let names_heads = self.heads_requests.contains(&tangle)
            && [tangle, context.identity.id].iter().all(|tangle| self.subscriptions.is_synced(tangle));
        let heads =
            names_heads.then(|| list_final_heads(context, &tangle, self.outbox.get_range(&tangle))).transpose()?;
        let channel = context.engine.open_revocation_upload(io, self.gateway.0, self.gateway.1, tangle, index);
        if let Some(heads) = heads {
            context.engine.name_final_heads(io, channel, heads);
        }
        Ok(channel)
    }
}
