//! Reactions. Each person sets or clears each emoji on each message.

use std::collections::BTreeMap;

use tangle_core::{ChangeKind, ChangedValue, PostId, PublicKey, TangleId};
use tangle_sync::Time;

use super::annotations::{Annotation, Subject};
use super::limits::{MAX_EMOJI_BYTES, MAX_SHOWN_REACTIONS};
use super::reader::FeedReader;
use crate::error::{AppError, ViewError};
use crate::{DeviceNode, Result};

/// It asks for the colour form of the character before it. Keyboards differ in whether they add it.
const PRESENTATION_SELECTOR: char = '\u{fe0f}';
const KEYCAP: char = '\u{20e3}';

/// The present members who have set one emoji on a message.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reaction {
    pub emoji: String,
    pub count: u32,
    /// Whether this person is one of them.
    pub is_own: bool,
}

/// Returns the form in which reactions are compared, or `None` if `text` has anything but emoji. It goes by Unicode's blocks,
/// so that devices agree on the emoji of later versions too.
pub(super) fn normalize_emoji(text: &str) -> Option<String> {
    let is_base = |character| match character {
        '0'..='9' | '#' | '*' => text.ends_with(KEYCAP),
        '©'
        | '®'
        | '‼'
        | '⁉'
        | '〰'
        | '〽'
        | '㊗'
        | '㊙'
        | '\u{2122}'..='\u{27bf}'
        | '\u{2934}'..='\u{2b55}'
        | '\u{1f000}'..='\u{1faff}' => true,
        _ => false,
    };
    let is_joiner =
        |character| matches!(character, '\u{200d}' | KEYCAP | PRESENTATION_SELECTOR | '\u{e0020}'..='\u{e007f}');
    let is_emoji = text.len() <= MAX_EMOJI_BYTES
        && text.starts_with(is_base)
        && text.chars().all(|character| is_base(character) || is_joiner(character));
    is_emoji.then(|| text.replace(PRESENTATION_SELECTOR, ""))
}

impl FeedReader<'_> {
    /// Lists the reactions to the message `target`, the most frequent first.
    pub(super) fn list_reactions(&mut self, target: PostId) -> Result<Vec<Reaction>> {
        if !self.index_annotations()?.has_reactions {
            return Ok(Vec::new());
        }
        let (registers, own_identity) = (self.list_registers(Subject::Reactions(target))?, self.context.identity.id);
        if registers.is_empty() {
            return Ok(Vec::new());
        }
        let mut reactions = self.read_graph(|graph| {
            let mut reactions = BTreeMap::<_, Reaction>::new();
            for register in &registers {
                let author = graph.get_author(register.index).0;
                if let Annotation::Reaction { emoji, is_set: true, .. } = &register.annotation
                    && graph.get_role(&author).is_some()
                {
                    let reaction = reactions.entry(normalize_emoji(emoji)).or_insert(Reaction {
                        emoji: String::new(),
                        count: 0,
                        is_own: false,
                    });
                    // The longest spelling has the presentation selectors.
                    if (emoji.len(), emoji) > (reaction.emoji.len(), &reaction.emoji) {
                        reaction.emoji.clone_from(emoji);
                    }
                    reaction.count += 1;
                    reaction.is_own |= author == own_identity;
                }
            }
            Vec::from_iter(reactions.into_values())
        })?;
        reactions.sort_by_key(|reaction| std::cmp::Reverse(reaction.count));
        reactions.truncate(MAX_SHOWN_REACTIONS);
        Ok(reactions)
    }

    /// Fails if the message at `index` is deleted or removed.
    pub(super) fn check_not_erased(&mut self, index: u32, id: PostId) -> Result<()> {
        match self.get_outcome(index)? {
            outcome if outcome.is_deleted() => Err(ViewError::PostDeleted { id }.into()),
            outcome if outcome.get_kind(ChangedValue::Visibility) == ChangeKind::Remove => {
                Err(ViewError::PostRemoved { id }.into())
            }
            _ => Ok(()),
        }
    }
}

impl DeviceNode {
    /// Sets or clears the person's reaction `emoji` to the message `target`, with `app_key` or else the device's key.
    /// An app clears only a reaction that it has set.
    pub fn set_reaction(
        &mut self,
        now: Time,
        (feed, target): (TangleId, PostId),
        emoji: String,
        is_set: bool,
        app_key: Option<PublicKey>,
    ) -> Result<()> {
        let normal_form = normalize_emoji(&emoji).ok_or(ViewError::InvalidEmoji { limit: MAX_EMOJI_BYTES })?;
        self.check_followed(&feed)?;
        let identity = self.get_identity();
        let app_signer = self.is_app_signer(app_key).then(|| app_key.unwrap_or(self.get_key()));
        let (was_set, parents) = self.read_feed(feed, |reader| {
            let index = reader.find_message(&target)?;
            if is_set {
                reader.check_not_erased(index, target)?;
            }
            for register in reader.list_registers(Subject::Reactions(target))? {
                if let Annotation::Reaction { emoji, is_set: was_set, .. } = &register.annotation
                    && normalize_emoji(emoji).as_ref() == Some(&normal_form)
                    && reader.read_graph(|graph| graph.get_author(register.index).0)? == identity
                {
                    let key = reader.read_graph(|graph| graph.get_author(register.index).1)?;
                    if *was_set && !is_set && app_signer.is_some_and(|app_signer| app_signer != key) {
                        return Err(AppError::OperationNotAllowed.into());
                    }
                    return Ok((*was_set, register.parents));
                }
            }
            Ok((false, vec![index]))
        })?;
        if was_set != is_set {
            self.publish_annotations(
                now,
                feed,
                (&[Annotation::Reaction { target, emoji, is_set }], &parents),
                app_key,
            )?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::normalize_emoji;

    #[test]
    fn a_reaction_is_an_emoji_and_no_text() {
        for emoji in ["👍", "👍🏽", "❤", "🇨🇳", "1️⃣", "👨‍👩‍👧‍👦", "㊗️", "🏴󠁧󠁢󠁳󠁣󠁴󠁿"]
        {
            assert!(normalize_emoji(emoji).is_some(), "{emoji}");
        }
        assert_eq!(normalize_emoji("❤️"), normalize_emoji("❤"));
        for text in ["", "a", "1", "赞", "👍 ", "👍<b>", "\u{200d}", "👍\u{202e}", "👍\u{1b}", &"👍".repeat(11)]
        {
            assert_eq!(normalize_emoji(text), None, "{text:?}");
        }
    }
}
