//! The rules for edits, deletions and visibility, stated as directly as possible.

use tangle_core::{Kind, Post, Role};

use super::ReferenceModel;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ChangeType {
    Edit(String),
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
    pub edited_text: Option<String>,
    pub is_deleted: bool,
    pub visibility: ChangeType,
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

    fn is_counted(&self, model: &ReferenceModel, target: &Post) -> bool {
        let (post, is_app) = (&self.post, model.is_signed_by_app(&self.post));
        let is_author = post.identity() == target.identity() && (!is_app || post.header().key == target.header().key);
        let has_right = match self.get_setting().0 {
            Value::Text => is_author && model.proves_role(post, Role::Writer),
            Value::Deletion => is_author,
            Value::Visibility => !is_app && model.proves_role(post, Role::Admin),
        };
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
        edited_text: if let Some(ChangeType::Edit(text)) = select(Value::Text) { Some(text) } else { None },
        is_deleted: select(Value::Deletion) == Some(ChangeType::Delete),
        visibility: select(Value::Visibility).unwrap_or(ChangeType::Show),
    }
}
