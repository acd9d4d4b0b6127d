//! Repeats a revocation on the shortest causal past that gives it the same effect.
//!
//! A revocation has all that its device holds in its past, which a stolen key can make arbitrarily large. A copy cancels no
//! grant and labels no post that the original does not, unless its caller excludes posts. A `revoke` of format 2 is
//! sparse, and needs no copy.

use std::collections::BTreeSet;

use bytes::Bytes;

use super::signer::Signer;
use super::{ComposeError, Composition};
use crate::{Graph, Header, IdentityId, KeyLevel, Kind, Post, PostFormat, PostId, PublicKey, Role, SecretKey};

impl Graph {
    /// Composes a copy of the `revoke` or `revoke_key` entry `index`, which `secret_key` signed. The last of the result's
    /// `ids` has the others in its past. The result is empty if no valid copy exists. A `revoke` that is short already is its
    /// own copy.
    pub fn compose_short_revocation(&self, index: u32, secret_key: &SecretKey) -> Result<Composition, ComposeError> {
        let post = self.get_control_post(index).expect("the entry is a revocation");
        let header = post.header();
        let mut signer = self.create_copy_signer(header, secret_key);
        match &header.kind {
            Kind::RevokeKey { .. } => self.copy_key_revocation(&mut signer, &self.list_batch_keys(header))?,
            Kind::Revoke { .. } if self.format() == PostFormat::V2 => {
                (signer.composition.posts, signer.composition.ids) = (vec![post.clone()], vec![post.id()]);
            }
            Kind::Revoke { identities, kept_role } => {
                // The copy would cancel a later grant.
                let identities = identities.iter().copied().filter(|other| self.get_role(other) == *kept_role);
                let is_included = |other| self.is_in_past(other, index);
                self.copy_removal(&mut signer, post, (identities.collect(), *kept_role), &is_included)?
            }
            _ => {}
        }
        Ok(signer.composition)
    }

    /// Composes the copies of the `revoke` posts of `original`, which `secret_key` signed and this feed lacks, to be inserted
    /// in their place. Returns `None` unless it removes or demotes other people, and each such post has a valid, new copy.
    ///
    /// The copies ignore the subjects' posts that fail `is_included`. Those get the label, and the grants among them lapse.
    pub fn compose_short_removals(
        &self,
        original: &Composition,
        is_included: &dyn Fn(u32) -> bool,
        secret_key: &SecretKey,
    ) -> Result<Option<Composition>, ComposeError> {
        let mut signer = None;
        for post in &original.posts {
            let Kind::Revoke { identities, kept_role } = post.kind() else { continue };
            if identities.contains(&post.identity()) || post.format() == PostFormat::V2 {
                return Ok(None);
            }
            let signer = signer.get_or_insert_with(|| self.create_copy_signer(post.header(), secret_key));
            let id_count = signer.composition.ids.len();
            self.copy_removal(signer, post, (identities.clone(), *kept_role), is_included)?;
            // A removal that is repeated within one millisecond would have the same copy.
            if signer.composition.ids[id_count..].last().is_none_or(|id| self.get_index(id).is_some()) {
                return Ok(None);
            }
        }
        let Some(Signer { key_proof, mut composition, .. }) = signer else { return Ok(None) };
        // The feed lacks the proof of a key that has never posted in it.
        let (mut required_ids, mut proof_posts) = (BTreeSet::from([key_proof]), Vec::new());
        for post in original.posts.iter().rev() {
            if required_ids.contains(&post.id()) {
                required_ids.extend(&post.header().parents);
                proof_posts.push(post.clone());
            }
        }
        composition.posts.splice(..0, proof_posts.into_iter().rev());
        Ok(Some(composition))
    }

    /// Composes an empty `merge` with the proofs of the `key_notice` entry `index`, which `secret_key` signed. Its past has
    /// only those proofs and the linked entries `key_revocations`.
    pub fn compose_short_link(
        &self,
        index: u32,
        key_revocations: &[u32],
        secret_key: &SecretKey,
    ) -> Result<Composition, ComposeError> {
        let header = self.get_control_post(index).expect("the entry is a key notice").header();
        let mut signer = self.create_copy_signer(header, secret_key);
        let links = self.list_minimal_ids(key_revocations.iter().copied().chain(self.get_index(&signer.key_proof)));
        signer.sign_with_merges(
            signer.get_merge_kind(),
            Bytes::new(),
            &[],
            Vec::from_iter(header.role_proof),
            links,
        )?;
        Ok(signer.composition)
    }

    /// Lists the subjects of the `revoke_key` with `header`, and of those that the limit on subjects has split from it.
    fn list_batch_keys(&self, header: &Header) -> Vec<PublicKey> {
        let headers = self.iterate_control_posts(0..self.len()).map(|post| post.header());
        let batch = headers.filter(|other| (other.key, other.timestamp) == (header.key, header.timestamp));
        let keys = batch.flat_map(|other| match &other.kind {
            Kind::RevokeKey { keys } => keys.as_slice(),
            _ => &[],
        });
        keys.copied().collect()
    }

    /// The keys that the subjects added lapse by R3 outside the copy's past. So that past has the devices that stay, and
    /// the copy names only the subjects within it.
    fn copy_key_revocation(&self, signer: &mut Signer, keys: &[PublicKey]) -> Result<(), ComposeError> {
        let key_set = BTreeSet::from_iter(keys);
        let mut subjects = self.list_keys(&self.tangle());
        // An app key lapses with its issuer, also within the past.
        subjects.retain(|info| {
            key_set.contains(&info.key) && (info.level > KeyLevel::App || !key_set.contains(&info.added_by))
        });
        let added_keys = self.list_keys_added_by(keys, &signer.secret_key.public_key());
        let first_subjects = subjects.iter().filter(|info| !key_set.contains(&info.added_by));
        let remaining_devices = added_keys.iter().filter(|info| info.level > KeyLevel::App);
        let grants = first_subjects.chain(remaining_devices).map(|info| info.grant).chain([signer.key_proof]);
        let parents = self.list_maximal(&Vec::from_iter(grants.filter_map(|grant| self.get_index(&grant))));
        subjects
            .retain(|info| self.get_index(&info.grant).is_some_and(|grant| self.is_in_past_of_any(grant, &parents)));
        let kind = Kind::RevokeKey { keys: subjects.iter().map(|info| info.key).collect() };
        signer.sign_with_merges(kind, Bytes::new(), &[], self.list_minimal_ids(parents), Vec::new())?;
        Ok(())
    }

    /// The copy's past has the subjects' posts, for R3 and the label. A demotion also repeats its grant.
    fn copy_removal(
        &self,
        signer: &mut Signer,
        original: &Post,
        (mut identities, kept_role): (Vec<IdentityId>, Option<Role>),
        is_included: &dyn Fn(u32) -> bool,
    ) -> Result<(), ComposeError> {
        let mut parents = Vec::from_iter(signer.role_proof.and_then(|proof| self.get_index(&proof)));
        let is_revocation = |other: &u32| self.get_control_post(*other).is_some_and(|post| post.kind().is_revocation());
        identities.retain(|identity| {
            let mut changes = self.list_role_changes(identity).into_iter();
            let Some(first_grant) = changes.next() else { return false };
            parents.push(first_grant);
            parents.extend(changes.filter(|other| kept_role.is_some() && is_revocation(other) && is_included(*other)));
            parents.extend(self.iterate_posts_by(identity).filter(|&other| is_included(other)));
            true
        });
        let parents = self.list_maximal(&parents);
        let authority = &self.authority;
        let history = authority.sets.compute_union(parents.iter().map(|&parent| self.get_history(parent)));
        let Some(role_grant) = self.iterate_role_grants(&signer.identity).next() else { return Ok(()) };
        let revoker = authority.get_grant(role_grant).subject;
        let is_revocable = |identity| authority.check_revocable(&self.tangle(), identity, revoker, history).is_ok();
        if identities.is_empty() || !identities.iter().all(is_revocable) {
            return Ok(());
        }
        let (mut parents, mut links) = (self.list_minimal_ids(parents), vec![signer.key_proof]);
        if let Some(role) = kept_role {
            let grant = Kind::Grant { identities: identities.clone(), role };
            parents = vec![signer.sign_with_merges(grant, Bytes::new(), &[], parents, std::mem::take(&mut links))?];
        }
        let body = original.body().bytes_or_empty().clone();
        signer.sign_with_merges(Kind::Revoke { identities, kept_role }, body, &[], parents, links)?;
        Ok(())
    }

    /// Returns the fewest IDs that have all entries `indexes` in their pasts or among them.
    fn list_minimal_ids(&self, indexes: impl IntoIterator<Item = u32>) -> Vec<PostId> {
        self.list_maximal(&Vec::from_iter(indexes)).into_iter().map(|index| self.get_id(index)).collect()
    }

    fn create_copy_signer<'a>(&self, header: &Header, secret_key: &'a SecretKey) -> Signer<'a> {
        Signer {
            secret_key,
            identity: header.identity.unwrap_or(self.tangle()),
            timestamp: header.timestamp,
            key_proof: header.key_proof.expect("only an identity_root has no key_proof"),
            role_proof: header.role_proof,
            order: self.compute_next_order(header.timestamp),
            composition: Composition { tangle: self.tangle(), posts: Vec::new(), ids: Vec::new() },
        }
    }
}
