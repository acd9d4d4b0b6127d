//! The rule that turns stranded posts into drafts and lost actions.

use std::collections::BTreeMap;

use tangle_core::{AttachmentManifest, ChangeKind, ChangedValue, PartsRoot, PostId, PublicKey, TangleId};

/// The text of an own post that cannot enter its feed, because damage took one of its ancestors.
#[derive(Clone)]
pub struct Draft {
    /// The stranded post, which names the draft.
    pub post: PostId,
    pub feed: TangleId,
    /// With the stranded edits applied.
    pub text: String,
    pub reply_to: Option<PostId>,
    /// The message in the feed whose text this one was to replace.
    pub edited_post: Option<PostId>,
    /// Why it could not be sent again, if that was asked for.
    pub error: Option<String>,
    pub(crate) key: PublicKey,
    pub(crate) data: Option<crate::TypedData>,
    pub(crate) files: Option<(PartsRoot, AttachmentManifest)>,
    /// The stranded posts that sending or discarding it disposes of.
    pub(crate) covered_posts: Vec<PostId>,
}

impl Draft {
    pub fn list_file_names(&self) -> Vec<String> {
        self.files.iter().flat_map(|(_, manifest)| manifest.attachments()).map(|file| file.name.clone()).collect()
    }
}

/// Any other stranded post. Only the user can tell whether it should still happen.
#[derive(Clone, Debug)]
pub struct LostAction {
    pub post: PostId,
    /// A feed, the feed list or the identity log.
    pub feed: TangleId,
    /// The kind of the post or of the change, such as `grant` or `delete`.
    pub kind: &'static str,
    /// The changed message, or the people or keys whose rights the post names.
    pub targets: Vec<String>,
    pub(crate) covered_posts: Vec<PostId>,
}

/// An own post that cannot enter the log.
#[derive(Clone)]
pub(super) struct StrandedPost {
    pub id: PostId,
    pub key: PublicKey,
    pub meaning: Meaning,
}

#[derive(Clone)]
pub(super) enum Meaning {
    /// `text` is `None` if it is erased or lost, as in an edit.
    Message {
        text: Option<String>,
        reply_to: Option<PostId>,
        data: Option<crate::TypedData>,
        files: Option<(PartsRoot, AttachmentManifest)>,
    },
    Edit {
        target: PostId,
        text: Option<String>,
    },
    /// A change of a message's deletion or visibility.
    Change {
        kind: ChangeKind,
        target: PostId,
    },
    Action {
        kind: &'static str,
        targets: Vec<String>,
    },
    /// An epoch or an empty merge, which the device signs again whenever it needs one.
    Internal,
}

#[derive(Default)]
pub(super) struct Plan {
    pub drafts: Vec<Draft>,
    pub lost_actions: Vec<LostAction>,
}

/// What the stranded posts say about one message.
#[derive(Default)]
struct MessageHistory {
    draft: Option<Draft>,
    /// The last one that can be read.
    text: Option<String>,
    is_stranded: bool,
    /// For the deletion and the visibility: the last change's ID and kind, and the IDs of all.
    changes: [Option<(PostId, ChangeKind, Vec<PostId>)>; 2],
}

/// Offers the last text of each message that its stranded changes leave visible, and lists every other action once.
/// Ancestors come first in `posts`. `is_logged` tells whether the feed has a message.
pub(super) fn plan_repair(feed: TangleId, posts: Vec<StrandedPost>, is_logged: impl Fn(&PostId) -> bool) -> Plan {
    let (mut plan, mut positions, mut histories) = (Plan::default(), BTreeMap::new(), Vec::new());
    for StrandedPost { id, key, meaning } in posts {
        let message = match meaning {
            Meaning::Message { .. } => id,
            Meaning::Edit { target, .. } | Meaning::Change { target, .. } => target,
            Meaning::Action { kind, targets } => {
                plan.lost_actions.push(LostAction { post: id, feed, kind, targets, covered_posts: vec![id] });
                continue;
            }
            Meaning::Internal => continue,
        };
        let position = *positions.entry(message).or_insert(histories.len());
        histories.extend((position == histories.len()).then(|| (message, MessageHistory::default())));
        let history = &mut histories[position].1;
        let edited_post = Some(message).filter(&is_logged);
        let (text, reply_to, error, files, covered_posts) = Default::default();
        let empty_draft =
            Draft { post: id, feed, text, reply_to, edited_post, error, key, data: None, files, covered_posts };
        match meaning {
            Meaning::Message { text, reply_to, data, files } => {
                // With a lost ancestor between them, an edit can be sorted before its message.
                history.text = history.text.take().or(text);
                let mut covered_posts = history.draft.take().map_or(Vec::new(), |edit| edit.covered_posts);
                covered_posts.push(id);
                history.draft = Some(Draft { reply_to, data, files, covered_posts, ..empty_draft });
                history.is_stranded = true;
            }
            Meaning::Edit { text, .. } => {
                history.text = text.or(history.text.take());
                history.draft.get_or_insert(empty_draft).covered_posts.push(id);
            }
            Meaning::Change { kind, .. } => {
                let change = &mut history.changes[usize::from(kind.get_value() == ChangedValue::Visibility)];
                let mut ids = change.take().map_or(Vec::new(), |(.., ids)| ids);
                ids.push(id);
                *change = Some((id, kind, ids));
            }
            Meaning::Action { .. } | Meaning::Internal => {}
        }
    }
    for (message, MessageHistory { mut draft, text, is_stranded, changes }) in histories {
        let mut erased_draft = draft.take_if(|_| changes.iter().flatten().any(|(_, kind, _)| kind.is_erasing()));
        for (post, kind, mut covered_posts) in changes.into_iter().flatten() {
            if is_stranded {
                draft.iter_mut().for_each(|draft| draft.covered_posts.append(&mut covered_posts));
                continue;
            }
            covered_posts
                .extend(erased_draft.take_if(|_| kind.is_erasing()).into_iter().flat_map(|it| it.covered_posts));
            let (kind, targets) = (get_change_name(kind), vec![message.to_string()]);
            plan.lost_actions.push(LostAction { post, feed, kind, targets, covered_posts });
        }
        match (draft, text) {
            (Some(draft), Some(text)) => plan.drafts.push(Draft { text, ..draft }),
            (Some(Draft { post, covered_posts, .. }), None) => {
                let (kind, targets) = (if is_stranded { "content" } else { "edit" }, vec![message.to_string()]);
                plan.lost_actions.push(LostAction { post, feed, kind, targets, covered_posts });
            }
            (None, _) => {}
        }
    }
    plan
}

fn get_change_name(kind: ChangeKind) -> &'static str {
    match kind {
        ChangeKind::Edit => "edit",
        ChangeKind::Restore => "restore",
        ChangeKind::Delete => "delete",
        ChangeKind::Show => "show",
        ChangeKind::Hide => "hide",
        ChangeKind::Remove => "remove",
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

    const LOGGED_ID: PostId = PostId([100; 32]);
    const LOST_ID: PostId = PostId([101; 32]);

    /// The state of a message after the posts so far.
    #[derive(Default)]
    struct Model {
        first_text_post: Option<PostId>,
        text: Option<String>,
        erasures: BTreeMap<bool, bool>,
    }

    impl Model {
        fn add_text(&mut self, post: PostId, text: Option<String>) {
            self.first_text_post.get_or_insert(post);
            self.text = text.or(self.text.take());
        }
    }

    #[test]
    fn each_visible_text_is_offered_once_and_no_post_is_covered_twice() {
        use ChangeKind::*;
        for seed in 0..2000 {
            let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
            let (mut posts, mut expected_action_ids) = (Vec::new(), BTreeSet::new());
            let mut models = BTreeMap::from([LOGGED_ID, LOST_ID].map(|id| (id, Model::default())));
            let mut last_changes = BTreeMap::new();
            for number in 0..rng.random_range(1..12) {
                let (id, text) = (PostId([number; 32]), rng.random_ratio(4, 5).then(|| number.to_string()));
                let target = **Vec::from_iter(models.keys()).choose(&mut rng).unwrap();
                let meaning = match rng.random_range(0..7) {
                    0 | 1 => Meaning::Message { text, reply_to: None, data: None, files: None },
                    2 => Meaning::Edit { target, text },
                    3 | 4 => Meaning::Change {
                        kind: *[Delete, Restore, Show, Hide, Remove].choose(&mut rng).unwrap(),
                        target,
                    },
                    5 => Meaning::Action { kind: "grant", targets: Vec::new() },
                    _ => Meaning::Internal,
                };
                match meaning.clone() {
                    Meaning::Message { text, .. } => models.entry(id).or_default().add_text(id, text),
                    Meaning::Edit { text, .. } => models.entry(target).or_default().add_text(id, text),
                    Meaning::Change { kind, .. } => {
                        let is_deletion = matches!(kind, Delete | Restore);
                        models.entry(target).or_default().erasures.insert(is_deletion, kind.is_erasing());
                        last_changes.extend((target >= LOGGED_ID).then_some(((target, is_deletion), id)));
                    }
                    Meaning::Action { .. } => _ = expected_action_ids.insert(id),
                    Meaning::Internal => {}
                }
                posts.push(StrandedPost { id, key: PublicKey([0; 32]), meaning });
            }
            let Plan { drafts, lost_actions } = plan_repair(LOST_ID, posts, |id| *id == LOGGED_ID);

            models.retain(|_, model| !model.erasures.values().any(|is_erased| *is_erased));
            let unreadable = models.values().filter(|model| model.text.is_none());
            expected_action_ids.extend(unreadable.filter_map(|model| model.first_text_post));
            let visible = models.into_iter();
            let mut expected_drafts =
                Vec::from_iter(visible.filter_map(|(id, model)| Some((model.text?, (id == LOGGED_ID).then_some(id)))));
            let mut actual_drafts = Vec::from_iter(drafts.iter().map(|draft| (draft.text.clone(), draft.edited_post)));
            expected_drafts.sort();
            actual_drafts.sort();
            assert_eq!(actual_drafts, expected_drafts, "seed {seed}");
            expected_action_ids.extend(last_changes.into_values());
            assert_eq!(BTreeSet::from_iter(lost_actions.iter().map(|it| it.post)), expected_action_ids, "seed {seed}");
            let offers = drafts.iter().map(|draft| (draft.post, &draft.covered_posts));
            let mut covered_ids = BTreeSet::new();
            for (post, ids) in offers.chain(lost_actions.iter().map(|action| (action.post, &action.covered_posts))) {
                assert!(ids.contains(&post) && ids.iter().all(|id| covered_ids.insert(*id)), "seed {seed}");
            }
        }
    }
}
