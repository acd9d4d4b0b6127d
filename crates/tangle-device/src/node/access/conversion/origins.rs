//! What a cascade in one tangle of a converted feed needs to know of the other.

use std::collections::BTreeSet;

use tangle_core::limits::MAX_PROOF_CHAIN_LENGTH;
use tangle_core::{GrantOrigins, Graph, TangleId};

use super::{LINKS, LinkState};
use crate::Result;
use crate::node::Context;

/// The owned form of two fields of [`CascadeInputs`](tangle_core::CascadeInputs).
#[derive(Default)]
pub(in crate::node::access) struct PartnerInputs {
    pub inherited_grants: BTreeSet<u32>,
    pub partner_origins: GrantOrigins,
}

/// Returns the inputs for `tangle`. `compute_origins` evaluates the cascades in either tangle with its inputs.
///
/// A chain of appointments can alternate between the tangles, so they are evaluated in turn until neither result changes.
pub(in crate::node::access) fn compute_partner_inputs(
    context: &mut Context,
    tangle: TangleId,
    compute_origins: impl Fn(&mut Context, TangleId, &PartnerInputs) -> Result<GrantOrigins>,
) -> Result<PartnerInputs> {
    let store = context.get_store_mut();
    let predecessor = store.read_uncommitted_graph(&tangle, Graph::get_predecessor)?;
    let link = LINKS.get(store, &predecessor.unwrap_or(tangle).0).filter(|link| link.state != LinkState::Invalid);
    let Some(partner) = predecessor.or(link.as_ref().and_then(|link| link.successor)) else {
        return Ok(PartnerInputs::default());
    };
    // The originals of the first copies are in the past of the notice.
    let has_notice = store.read_uncommitted_graph(&predecessor.unwrap_or(tangle), Graph::has_conversion_notice)?;
    let own_roles = store.read_uncommitted_graph(&tangle, Graph::summarize_roles)?;
    let partner_roles = store.read_uncommitted_graph(&partner, Graph::summarize_roles)?;
    let mut create_inputs = |tangle: TangleId, ids: BTreeSet<_>| -> Result<PartnerInputs> {
        let find_indexes = |graph: &Graph| ids.iter().filter_map(|id| graph.get_index(id)).collect();
        Ok(PartnerInputs {
            inherited_grants: store.read_uncommitted_graph(&tangle, find_indexes)?,
            ..Default::default()
        })
    };
    let mut own = create_inputs(tangle, own_roles.list_inherited_grants(&partner_roles, has_notice))?;
    let mut other = create_inputs(partner, partner_roles.list_inherited_grants(&own_roles, has_notice))?;
    // Anyone can name a predecessor.
    let find_owner = |store: &mut tangle_store::Store, tangle| store.read_uncommitted_graph(tangle, Graph::get_owner);
    if find_owner(store, &tangle)? != find_owner(store, &partner)? {
        return Ok(own);
    }
    for _ in 0..MAX_PROOF_CHAIN_LENGTH {
        own.partner_origins = compute_origins(context, partner, &other)?;
        let origins = compute_origins(context, tangle, &own)?;
        if std::mem::replace(&mut other.partner_origins, origins) == other.partner_origins {
            break;
        }
    }
    Ok(own)
}
