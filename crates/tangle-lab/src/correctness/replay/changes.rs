//! The outcomes of a scenario's changes, as a device shows them.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use tangle_core::PostId;
use tangle_device::{DeviceNode, NodeOptions};
use tangle_store::{MemoryDisk, Source, Store, StoreOptions};
use tangle_sync::Time;

use super::scenario::{ChangeOutcome, ChangeVerdicts, Scenario};

/// Gives a device the feeds of `store`, in their arrival order, and reads each valid content post through its view.
pub fn read_change_verdicts(
    mut store: Store,
    scenario: &Scenario,
    names: &HashMap<PostId, &String>,
    rejected: &[String],
) -> anyhow::Result<ChangeVerdicts> {
    let device_store = Store::open(Arc::new(MemoryDisk::new()), StoreOptions::for_device())?;
    let (mut node, _) =
        DeviceNode::create(Time::default(), device_store, [0; 32], "Observer", None, NodeOptions::default())?;
    let ids: HashMap<&String, PostId> = names.iter().map(|(id, name)| (*name, *id)).collect();
    for root in scenario.posts.iter().filter(|post| post.kind == "feed_root" && !rejected.contains(&post.id)) {
        let posts = store.read_posts(&ids[&root.id], 0..u32::MAX, usize::MAX)?;
        node.get_store_mut().submit(ids[&root.id], posts, Source(1))?;
        node.get_store_mut().run_until_idle()?;
    }
    let (mut counted_ids, mut outcomes) = (HashSet::new(), BTreeMap::new());
    for post in scenario.posts.iter().filter(|post| post.kind == "content" && !rejected.contains(&post.id)) {
        let history = node.get_change_history(ids[&post.tangle], ids[&post.id])?;
        counted_ids.extend(history.changes);
        let outcome = ChangeOutcome {
            text: names[&history.text_source].clone(),
            is_deleted: history.is_deleted,
            visibility: history.visibility,
            labelled_changes: history.labelled_changes.iter().map(|id| names[id].clone()).collect(),
        };
        outcomes.extend((post.tangle == scenario.feed).then(|| (post.id.clone(), outcome)));
    }
    let counted = scenario.posts.iter().filter(|post| ids.get(&post.id).is_some_and(|id| counted_ids.contains(id)));
    Ok(ChangeVerdicts { counted: counted.map(|post| post.id.clone()).collect(), outcomes })
}
