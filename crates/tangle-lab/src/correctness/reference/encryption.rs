//! The rules of `docs/specification/encryption.md`, stated directly, and what any set of keys can open. From the
//! product it uses only the decoders and the primitives.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tangle_core::encryption::{
    BodyKey, EncryptedBody, Epoch, EpochOrigin, EpochSecret, IdentityEpoch, KeyPost, KeyRecord, LINK_BYTES,
};
use tangle_core::{COMMON_PART, ClearBody, IdentityId, Kind, Post, PostId, PublicKey, SecretKey};
use tangle_device::body::decode_feed_name;

use super::{History, ReferenceModel};

const HINT_BYTES: usize = 4;
const ENVELOPE_BYTES: usize = 84;

/// Secrets, by the IDs of their announcements.
pub type Secrets = BTreeMap<PostId, EpochSecret>;

/// Every announcement, envelope and link that has been seen, in any tangle.
#[derive(Default)]
pub struct KeyMaterial {
    pub epochs: BTreeMap<PostId, Epoch>,
    /// Each with its epoch.
    envelopes: BTreeSet<(PostId, Bytes)>,
    /// Each with the later and the earlier epoch.
    links: BTreeSet<(PostId, PostId, Bytes)>,
}

impl KeyMaterial {
    /// Takes in `post` and the slices that it carries.
    pub fn insert_post(&mut self, post: &Post) {
        let (id, body) = (post.id(), post.body().bytes_or_empty());
        self.envelopes.extend(list_envelopes(post));
        if let Some(announcement) = IdentityEpoch::decode(post) {
            self.epochs.insert(id, announcement.epoch);
            let links = KeyRecord::split_body(body).0.links.into_iter();
            self.links.extend(links.map(|(earlier, link)| (id, earlier, body.slice_ref(link))));
        } else if let Some((commitment, _)) = KeyPost::decode(body).and_then(|post| post.get_announcement()) {
            let origin = EpochOrigin { tangle: post.tangle(), identity: post.identity(), key: post.header().key };
            self.epochs.insert(id, Epoch { origin, commitment });
            let common = find_part(post, COMMON_PART).unwrap_or_default();
            let links = post.header().parents.iter().zip(common.chunks(LINK_BYTES));
            self.links.extend(links.map(|(earlier, link)| (id, *earlier, common.slice_ref(link))));
        }
    }

    /// Returns all that the holder of `keys` and `secrets` can open.
    pub fn open_all(&self, keys: &[SecretKey], mut secrets: Secrets) -> Secrets {
        let (mut keys, mut derived_ids) = (keys.to_vec(), BTreeSet::new());
        loop {
            let new_secrets = secrets.iter().filter(|(id, _)| derived_ids.insert(**id));
            keys.extend(new_secrets.map(|(_, secret)| secret.derive_identity_key()));
            let find_unopened = |id: &PostId| self.epochs.get(id).filter(|_| !secrets.contains_key(id));
            let sealed = self.envelopes.iter().filter_map(|(id, envelope)| {
                let epoch = find_unopened(id)?;
                Some((*id, keys.iter().find_map(|key| epoch.open_envelopes(key, envelope))?))
            });
            let linked = self.links.iter().filter_map(|(later, earlier, link)| {
                Some((*earlier, find_unopened(earlier)?.open_link(secrets.get(later)?, link)?))
            });
            let opened = Vec::from_iter(sealed.chain(linked));
            if opened.is_empty() {
                return secrets;
            }
            secrets.extend(opened);
        }
    }
}

fn find_part(post: &Post, index: u32) -> Option<Bytes> {
    post.slices().iter().find_map(|slice| slice.get_part(index))
}

/// Lists the single envelopes in `post` and its slices, each with its epoch.
fn list_envelopes(post: &Post) -> Vec<(PostId, Bytes)> {
    let body = post.body().bytes_or_empty();
    let mut lists = Vec::new();
    if post.kind().is_in_identity_log() {
        let KeyRecord { announcement, shares, .. } = KeyRecord::split_body(body).0;
        let entries = shares.into_iter().chain(announcement.map(|(.., envelopes)| (post.id(), envelopes)));
        lists.extend(entries.map(|(epoch, envelopes)| (epoch, body.slice_ref(envelopes))));
    } else if let Some((key_post, parts)) = KeyPost::decode(body).zip(post.body().get_parts_root()) {
        let epoch = if key_post.get_announcement().is_some() { post.id() } else { post.header().parents[0] };
        lists.extend((1..=parts.extra_count).filter_map(|index| Some((epoch, find_part(post, index)?))));
    }
    let split = |(epoch, list): &(PostId, Bytes)| {
        Vec::from_iter(list.chunks(ENVELOPE_BYTES).map(|one| (*epoch, list.slice_ref(one))))
    };
    lists.iter().flat_map(split).collect()
}

/// Returns the parent that the encrypted body of `post`, or the clear body of its encrypted parts, names.
pub fn find_epoch(post: &Post) -> Option<PostId> {
    let body = post.body().bytes()?;
    let &[0x10, position, ..] = ClearBody::decode(body).map_or(&body[..], |clear| clear.data) else { return None };
    let epoch = match &post.header().format_2 {
        Some(fields) => fields.references?.epoch,
        None => post.header().parents.get(usize::from(position)).copied(),
    };
    epoch.filter(|_| KeyPost::decode(body).is_none())
}

/// Returns the body of `post`, decrypted if it is encrypted.
pub fn decrypt_body(post: &Post, secrets: &Secrets) -> Option<Vec<u8>> {
    let bytes = post.body().bytes()?;
    let Some(body) = EncryptedBody::decode(bytes) else { return Some(bytes.to_vec()) };
    let epoch = find_epoch(post)?;
    BodyKey::derive(secrets.get(&epoch)?, &post.tangle(), &epoch, (post.identity(), post.header().key))
        .decrypt_body(body)
}

/// Returns how the valid `post` breaks a rule that an honest device follows. It needs no secret.
pub fn find_violation(model: &ReferenceModel, post: &Post) -> Option<&'static str> {
    let past = model.get_control_past(&post.id())?;
    let is_epoch = |id: &PostId| {
        let body = model.get_valid_post(id).and_then(|post| KeyPost::decode(post.body().bytes()?));
        body.is_some_and(|body| body.get_announcement().is_some())
    };
    if has_plaintext(model, post) {
        return Some("has plaintext in a members-only feed");
    }
    if find_epoch(post).filter(is_epoch).is_some_and(|epoch| !is_usable(model, &epoch, past, None)) {
        return Some("has a revocation in its past that its epoch lacks");
    }
    let envelopes = list_envelopes(post);
    let keys = if envelopes.is_empty() { Vec::new() } else { list_permitted_recipients(model, post, past) };
    let is_permitted = |envelope: &Bytes| keys.iter().any(|key| envelope.starts_with(&key.0[..HINT_BYTES]));
    (!envelopes.iter().all(|(_, envelope)| is_permitted(envelope)))
        .then_some("has an envelope for a key without access")
}

fn has_plaintext(model: &ReferenceModel, post: &Post) -> bool {
    let root_kind = model.get_valid_post(&post.tangle()).map(Post::kind);
    let (Some(Kind::FeedRoot { is_public: false, .. }), Some(body)) = (root_kind, post.body().bytes()) else {
        return false;
    };
    let has_text =
        *post.kind() == Kind::Content || post.body().get_parts_root().is_some() && KeyPost::decode(body).is_none();
    decode_feed_name(body).is_some() || has_text && !body.is_empty() && find_epoch(post).is_none()
}

/// Tells whether the past of `epoch` has every revocation in `past`, or with `log` those of that identity log.
fn is_usable(model: &ReferenceModel, epoch: &PostId, past: &History, log: Option<IdentityId>) -> bool {
    let is_relevant = |post: &&Post| past.contains(&post.id()) && log.is_none_or(|log| post.tangle() == log);
    let epoch_past = model.get_control_past(epoch).expect("the ancestor of a valid post is valid");
    model.list_revocations().iter().filter(is_relevant).all(|revocation| epoch_past.contains(&revocation.id()))
}

/// Lists the live keys and the usable identity epochs of those who may read the tangle of `post`.
fn list_permitted_recipients(model: &ReferenceModel, post: &Post, past: &History) -> Vec<PublicKey> {
    let (tangle, past) = (post.tangle(), &past.iter().copied().chain([post.id()]).collect::<History>());
    let find_key = |post: &Post| {
        let identity = post.identity();
        let key = match post.kind() {
            _ if identity != tangle && !model.has_live_role(tangle, identity, past) => return None,
            Kind::IdentityRoot => post.header().key,
            Kind::AddKey { key, scope, .. } if scope.is_empty() || model.is_in_scope(scope, tangle) => *key,
            _ => {
                let key = IdentityEpoch::decode(post)?.public_key;
                return is_usable(model, &post.id(), past, Some(identity)).then_some(key);
            }
        };
        model.is_key_live(identity, key, past).then_some(key)
    };
    past.iter().filter_map(|id| find_key(model.get_valid_post(id)?)).collect()
}
