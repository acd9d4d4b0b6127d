//! The epochs of a generated feed, and the replacements of keys that cause most of them.

use bytes::Bytes;
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use tangle_core::encryption::{BodyKey, Epoch, EpochOrigin, EpochSecret, KeyPost};
use tangle_core::{ExtraParts, IdentityId, KeyLevel, Kind, PostParts, PublicKey};

use super::{Author, Draft, FeedBuilder, Person};

/// The share of posts before which a member replaces a key. It gives about 3,900 epochs for a million posts.
pub(super) const KEY_CHURN_SHARE: f64 = 0.0039;

#[derive(Default)]
pub(super) struct Epochs {
    /// The real devices' people, with their identity epochs' keys. Nobody opens the other envelopes, which are random bytes.
    pub readers: Vec<(IdentityId, PublicKey)>,
    /// In the order of the feed's members.
    pub people: Vec<Person>,
    pub is_usable: bool,
    current: Option<(Epoch, EpochSecret)>,
}

impl Epochs {
    /// Replaces a `standard` key of member `index`, whose keys in the feed are `devices`, and posts the key notice.
    pub fn replace_key(
        &mut self,
        builder: &mut FeedBuilder,
        (index, devices): (usize, &mut [Author]),
        rng: &mut ChaCha8Rng,
    ) -> Vec<Draft> {
        let person = &mut self.people[index];
        let (issuer, position, log_length) =
            (person.devices[0].clone(), rng.random_range(1..devices.len()), person.log.len());
        let keys = vec![devices[position].secret_key.public_key()];
        let revocation = person.append_post(&issuer, Kind::RevokeKey { keys }, person.get_head());
        let Author { secret_key, key_proof, .. } =
            person.add_key(&issuer, KeyLevel::Standard, Vec::new(), revocation, rng);
        devices[position] = Author { secret_key, key_proof, ..devices[0].clone() };
        self.is_usable = false;
        let posts = &person.log[log_length..];
        posts
            .iter()
            .cloned()
            .chain([builder.append_post(&devices[0], (Kind::KeyNotice, Bytes::new()), posts)])
            .collect()
    }

    /// Returns the announcement that the next post of `author` needs, if any, and that post's encrypted `body`.
    pub fn encrypt_body(
        &mut self,
        builder: &mut FeedBuilder,
        author: &Author,
        body: &[u8],
        rng: &mut ChaCha8Rng,
    ) -> (Option<Draft>, Bytes) {
        let announcement = (!self.is_usable).then(|| self.announce_epoch(builder, author, rng));
        let ((_, secret), id) = self.current.as_ref().zip(builder.epoch).expect("an epoch has been announced");
        let key = BodyKey::derive(secret, &builder.id, &id, (author.identity, author.secret_key.public_key()));
        (announcement, key.encrypt_body(body, rng))
    }

    fn announce_epoch(&mut self, builder: &mut FeedBuilder, author: &Author, rng: &mut ChaCha8Rng) -> Draft {
        let origin = EpochOrigin { tangle: builder.id, identity: author.identity, key: author.secret_key.public_key() };
        let secret = EpochSecret::generate(rng);
        let epoch = Epoch::from_secret(origin, &secret);
        let links =
            self.current.iter().flat_map(|(earlier, earlier_secret)| earlier.seal_link(earlier_secret, &secret));
        let sealed =
            self.readers.iter().map(|(identity, key)| (*identity, epoch.seal_envelopes(&secret, &[*key]).into()));
        let random =
            self.people.iter().map(|person| (person.identity, Bytes::copy_from_slice(&rng.random::<[u8; 84]>())));
        let parts = PostParts::build(links.collect(), ExtraParts::Addressed(sealed.chain(random).collect()));
        let parts = parts.expect("the members' envelopes fit in a post");
        let body = KeyPost::Epoch { commitment: epoch.commitment, parts: parts.root }.encode();
        let draft = builder.append_post(author, (Kind::Merge, body), &[]).with_slices(parts.slices);
        (builder.epoch, self.current, self.is_usable) = (Some(draft.id()), Some((epoch, secret)), true);
        draft
    }
}
