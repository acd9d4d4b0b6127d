//! The rules for edits, deletions and visibility, stated as directly as possible.

use tangle_core::{ChangeBody, ChangeKind, Kind, Post, PostId, Role, TangleId};

use super::{History, ReferenceModel};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ChangeType {
    Edit(PostId),
    Restore,
    Delete,
    Show,
    Hide,
    Remove,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Value {
    Text,
    Deletion,
    Visibility,
}

pub struct Change {
    pub post: Post,
    pub change_type: ChangeType,
}

pub struct Outcome {
    pub winning_edit: Option<PostId>,
    pub is_deleted: bool,
    pub visibility: ChangeType,
}

/// Returns the target and the change in the body of `post`.
pub fn decode_change(post: &Post) -> Option<(PostId, Change)> {
    let ChangeBody { kind, target, legacy_text: None } = ChangeBody::decode(post.body().bytes()?)? else { return None };
    let change_type = match kind {
        ChangeKind::Edit => ChangeType::Edit(post.id()),
        ChangeKind::Restore => ChangeType::Restore,
        ChangeKind::Delete => ChangeType::Delete,
        ChangeKind::Show => ChangeType::Show,
        ChangeKind::Hide => ChangeType::Hide,
        ChangeKind::Remove => ChangeType::Remove,
    };
    Some((target, Change { post: post.clone(), change_type }))
}

impl Change {
    /// Returns the value that the change sets, and how restrictive its setting is.
    fn get_setting(&self) -> (Value, u8) {
        match self.change_type {
            ChangeType::Edit(_) => (Value::Text, 0),
            ChangeType::Restore => (Value::Deletion, 0),
            ChangeType::Delete => (Value::Deletion, 1),
            ChangeType::Show => (Value::Visibility, 0),
            ChangeType::Hide => (Value::Visibility, 1),
            ChangeType::Remove => (Value::Visibility, 2),
        }
    }

    fn get_required_role(&self) -> Role {
        match self.get_setting().0 {
            Value::Text => Role::Writer,
            Value::Deletion => Role::Reader,
            Value::Visibility => Role::Admin,
        }
    }

    fn is_counted(&self, model: &ReferenceModel, target: &Post) -> bool {
        let (post, is_app) = (&self.post, model.is_signed_by_app(&self.post));
        let is_author = post.identity() == target.identity() && (!is_app || post.header().key == target.header().key);
        let has_right = model.proves_role(post, self.get_required_role())
            && if self.get_setting().0 == Value::Visibility { !is_app } else { is_author };
        has_right && *post.kind() == Kind::Merge && model.is_ancestor(&target.id(), &post.id())
    }

    fn is_overridden(&self, model: &ReferenceModel, others: &[&Change]) -> bool {
        let needs_role = self.get_setting().0 == Value::Visibility;
        let role_revocations = model.iterate_role_revocations(&self.post).filter(|_| needs_role);
        let mut revocations = model.iterate_key_revocations(&self.post).chain(role_revocations);
        revocations.any(|revocation| others.iter().any(|other| model.is_ancestor(revocation, &other.post.id())))
    }
}

fn select_winner(model: &ReferenceModel, target: &Post, changes: &[&Change], value: Value) -> Option<ChangeType> {
    let mut changes = changes.to_vec();
    changes.retain(|change| change.get_setting().0 == value && change.is_counted(model, target));
    loop {
        let (count, mut not_overridden) = (changes.len(), changes.clone());
        not_overridden.retain(|change| !change.is_overridden(model, &changes));
        changes.retain(|change| !change.is_overridden(model, &not_overridden));
        if changes.len() == count {
            break;
        }
    }
    let order = model.list_in_display_order(target.tangle(), changes.iter().map(|change| change.post.id()));
    let is_latest = |change: &&&Change| !order.iter().any(|other| model.is_ancestor(&change.post.id(), other));
    let get_priority =
        |change: &&&Change| (change.get_setting().1, order.iter().position(|id| *id == change.post.id()));
    changes.iter().filter(is_latest).max_by_key(get_priority).map(|change| change.change_type.clone())
}

/// Returns the effect of the valid `changes` that name the content post `target`.
pub fn compute_outcome(model: &ReferenceModel, target: &Post, changes: &[&Change]) -> Outcome {
    let select = |value| select_winner(model, target, changes, value);
    Outcome {
        winning_edit: if let Some(ChangeType::Edit(id)) = select(Value::Text) { Some(id) } else { None },
        is_deleted: select(Value::Deletion) == Some(ChangeType::Delete),
        visibility: select(Value::Visibility).unwrap_or(ChangeType::Show),
    }
}

/// Lists, in display order, the content posts of `feed` that a peer with the valid posts `ids` labels: those that are
/// concurrent with a revocation, or have such a change.
pub fn list_labelled_posts(
    model: &ReferenceModel,
    feed: TangleId,
    ids: impl IntoIterator<Item = PostId>,
) -> Vec<PostId> {
    let (mut feed_ids, mut history, mut labelled) =
        (model.list_in_display_order(feed, ids), History::new(), History::new());
    // An identity post that no valid post links has no effect.
    for id in &feed_ids {
        history.extend(model.get_control_past(id).into_iter().flatten().chain([id]));
    }
    for post in feed_ids.iter().filter_map(|id| model.get_valid_post(id)) {
        if *post.kind() == Kind::Content && model.is_labelled(post, Role::Writer, &history) {
            labelled.insert(post.id());
        } else if let Some((target, change)) = decode_change(post)
            && model
                .get_valid_post(&target)
                .is_some_and(|target| *target.kind() == Kind::Content && change.is_counted(model, target))
            && model.is_labelled(post, change.get_required_role(), &history)
        {
            labelled.insert(target);
        }
    }
    feed_ids.retain(|id| labelled.contains(id));
    feed_ids
}
