//! Appends posts to a generated feed, without a graph.

use bytes::Bytes;
use tangle_core::{Checkpoint, IdentityId, Kind, PostId, Role, TangleId};

use super::{Author, Draft, Person};

#[derive(Clone)]
pub struct FeedBuilder {
    pub id: TangleId,
    /// The owner's first device, which signs the control posts.
    pub owner: Author,
    /// Of the next post.
    pub timestamp: u64,
    /// The first parent of each `content` and `merge` post, in an encrypted feed.
    pub epoch: Option<PostId>,
    entry_count: u32,
    heads: Vec<PostId>,
    /// The parents and the author of the last post, if the next one may be concurrent with it.
    last_post: Option<(Vec<PostId>, IdentityId)>,
}

impl FeedBuilder {
    /// Also returns the root, which links the owner's identity log.
    pub fn new(owner: &Person, is_public: bool, nonce: [u8; 16], timestamp: u64, body: Bytes) -> (Self, Draft) {
        let (device, kind) = (&owner.devices[0], Kind::FeedRoot { is_public, nonce });
        let root = device.draft_post(kind, timestamp, Vec::new(), vec![owner.get_head()], body);
        let (id, entry_count) = (root.id(), owner.log.len() as u32 + 1);
        (
            Self {
                id,
                owner: device.with_role(id, id),
                timestamp,
                epoch: None,
                entry_count,
                heads: vec![id],
                last_post: None,
            },
            root,
        )
    }

    pub fn get_checkpoint(&self) -> Checkpoint {
        let mut heads: Vec<_> = self.heads.iter().map(|head| head.0).collect();
        heads.sort_unstable();
        Checkpoint { count: self.entry_count, digest: blake3::hash(heads.as_flattened()).into() }
    }

    /// Grants `role` to the people with these `logs`, which must be new to the feed, and links the logs.
    pub fn grant_role<'a>(&mut self, logs: impl IntoIterator<Item = &'a [Draft]>, role: Role) -> Draft {
        let (mut identities, mut links) = (Vec::new(), Vec::new());
        for log in logs {
            identities.extend(log.first().map(Draft::id));
            links.extend(log.last().map(Draft::id));
            self.entry_count += log.len() as u32;
        }
        self.append_control_post(Kind::Grant { identities, role }, links)
    }

    pub fn append_control_post(&mut self, kind: Kind, links: Vec<PostId>) -> Draft {
        let draft = self.owner.draft_post(kind, self.timestamp, std::mem::take(&mut self.heads), links, Bytes::new());
        (self.heads, self.last_post) = (vec![draft.id()], None);
        self.entry_count += 1;
        draft
    }

    /// Appends a post of `author` on all heads. It links the last of `identity_posts`, which must be new to the feed.
    pub fn append_post(&mut self, author: &Author, (kind, body): (Kind, Bytes), identity_posts: &[Draft]) -> Draft {
        let heads = std::mem::take(&mut self.heads);
        let parents = if kind == Kind::Merge { self.prepend_epoch(heads) } else { heads };
        let links = Vec::from_iter(identity_posts.last().map(Draft::id));
        let draft = author.draft_post(kind, self.timestamp, parents, links, body);
        (self.heads, self.last_post) = (vec![draft.id()], None);
        self.entry_count += 1 + identity_posts.len() as u32;
        draft
    }

    fn prepend_epoch(&self, parents: Vec<PostId>) -> Vec<PostId> {
        self.epoch.into_iter().chain(parents.into_iter().filter(|parent| Some(*parent) != self.epoch)).collect()
    }

    /// With `is_concurrent`, the post shares the last one's parents, if another person wrote that on all heads.
    pub fn append_content(&mut self, author: &Author, body: Bytes, is_concurrent: bool) -> Draft {
        let parents = match self.last_post.take() {
            Some((parents, identity)) if is_concurrent && identity != author.identity => parents,
            _ => self.last_post.insert((std::mem::take(&mut self.heads), author.identity)).0.clone(),
        };
        let draft = author.draft_post(Kind::Content, self.timestamp, self.prepend_epoch(parents), Vec::new(), body);
        self.heads.push(draft.id());
        self.entry_count += 1;
        draft
    }
}
