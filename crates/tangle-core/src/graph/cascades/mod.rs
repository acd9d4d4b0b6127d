//! What a person's revocations mean for one feed: the removals that are due, the report of a command, and the roles to restore.
//!
//! All of it is a function of the feed, the person's identity log and the cascade records, so every device computes the same.
//! `docs/specification/authorization.md` states the rules. In format 2 they read the dense context of a post in place
//! of its past.

mod inheritance;
mod lapses;
mod provenance;
mod records;

use std::cell::{OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;

pub use self::inheritance::GrantOrigins;
use self::inheritance::Trace;
use self::provenance::{Origin, Provenance, Rules};
pub use self::records::{CascadeRecord, RemovalCause};
use self::records::{KeyDirectory, KeySubjects, select_records_in_force};
use super::Graph;
use crate::{IdentityId, Kind, PostId, PublicKey, Role};

/// What [`Graph::plan_cascades`] needs beside the feed.
#[derive(Clone, Copy)]
pub struct CascadeInputs<'a> {
    /// The log of the person whose device evaluates the feed.
    pub identity_log: &'a Graph,
    /// The person's records, and those of the feed's other admins.
    pub records: &'a [&'a CascadeRecord],
    /// Maps the entries of grants to those of the invites that they answer.
    pub invited_grants: &'a BTreeMap<u32, u32>,
    /// The entries of the grants that copy a live one from the other tangle of a converted feed. They derive only as that does.
    pub inherited_grants: &'a BTreeSet<u32>,
    /// What derives from the cascades in that other tangle.
    pub partner_origins: &'a GrantOrigins,
    /// The subjects and the signer of a command. Its `id` differs from those of `records`.
    pub request: Option<&'a CascadeRecord>,
}

/// A member whose role derives from the subjects of a cascade or a command.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Addition {
    pub identity: IdentityId,
    pub role: Role,
    /// The lower role that the member has by other grants.
    pub kept_role: Option<Role>,
    /// The ID of the record or the request.
    pub cascade: PostId,
}

/// The result of [`Graph::plan_cascades`]. Each list is computed when it is asked for.
pub struct CascadePlan<'a> {
    feed: &'a Graph,
    inputs: CascadeInputs<'a>,
    directory: KeyDirectory<'a>,
    records_in_force: Vec<&'a CascadeRecord>,
    /// What derives from `records_in_force`. Such a grant spares nobody.
    cascaded: Provenance<'a>,
    /// What derives from the request.
    requested: OnceCell<Provenance<'a>>,
    /// What derives from any record.
    recorded: OnceCell<Provenance<'a>>,
    /// What derives from any revoked key.
    revoked: OnceCell<Provenance<'a>>,
}

impl<'a> CascadeInputs<'a> {
    /// Returns inputs without records, invites or a request.
    pub fn new(identity_log: &'a Graph) -> Self {
        static NO_INVITES: BTreeMap<u32, u32> = BTreeMap::new();
        static NO_GRANTS: BTreeSet<u32> = BTreeSet::new();
        static NO_ORIGINS: GrantOrigins = GrantOrigins::EMPTY;
        let (invited_grants, inherited_grants, partner_origins) = (&NO_INVITES, &NO_GRANTS, &NO_ORIGINS);
        Self { identity_log, records: &[], invited_grants, inherited_grants, partner_origins, request: None }
    }
}

impl Graph {
    /// Evaluates the cascades of `inputs` in this feed.
    pub fn plan_cascades<'a>(&'a self, inputs: CascadeInputs<'a>) -> CascadePlan<'a> {
        let directory = KeyDirectory { identity_log: inputs.identity_log, feed: self };
        let records_in_force = select_records_in_force(directory, inputs.records, inputs.request);
        CascadePlan {
            feed: self,
            inputs,
            directory,
            cascaded: self.trace_records(inputs, &records_in_force, Scope::Continued, None),
            records_in_force,
            requested: OnceCell::new(),
            recorded: OnceCell::new(),
            revoked: OnceCell::new(),
        }
    }

    /// Finds what derives from the subjects of `records`. An admin grant in `cascaded` justifies no other.
    fn trace_records<'a>(
        &'a self,
        inputs: CascadeInputs<'a>,
        records: &[&'a CascadeRecord],
        scope: Scope,
        cascaded: Option<&Provenance>,
    ) -> Provenance<'a> {
        let is_continued = matches!(scope, Scope::Disputed | Scope::Continued | Scope::Unattended);
        let records = records.iter().copied().filter(|record| !is_continued || !self.is_superseded(record));
        let records = BTreeMap::from_iter(records.map(|record| (record.id, record)));
        let subjects =
            KeySubjects::new(KeyDirectory { identity_log: inputs.identity_log, feed: self }, records.values().copied());
        let find_key_origin = move |author: &(IdentityId, PublicKey), index| {
            let local_record = subjects.find_record(author, inputs.request, |record| record.is_local);
            let is_eligible =
                |record: &CascadeRecord| scope != Scope::Unattended || !self.is_accepted(index, author, record);
            Some(local_record.or_else(|| subjects.find_record(author, inputs.request, is_eligible))?.id)
        };
        let senior_grants = RefCell::new(HashMap::default());
        // The person cannot remove an admin who has a senior grant, so that admin's further additions stay too.
        let is_removable = |grant: u32, origin: Origin| {
            // An inherited origin may name a record that only the other tangle links.
            let Some(revoker) = records.get(&origin).map(|record| record.identity) else { return false };
            let subject = self.authority.get_grant_subject(grant).get_identity();
            let revoker_subject =
                self.iterate_role_grants(&revoker).next().map(|own| self.authority.get_grant(own).subject);
            let is_senior = |&other: &u32| {
                let mut chain = self.authority.iterate_chain(other);
                let is_listed = |proof| revoker_subject.is_some_and(|own| self.authority.is_listed_senior(own, proof));
                !chain.any(|proof| {
                    is_listed(proof)
                        || proof != other && self.authority.get_grant_subject(proof).get_identity() == revoker
                })
            };
            let list_senior_grants = || Vec::from_iter(self.iterate_admin_grants(&subject).filter(is_senior));
            let (senior_grants, control) = (&mut *senior_grants.borrow_mut(), self.authority.get_grant(grant).control);
            let senior_grants = senior_grants.entry((revoker, subject)).or_insert_with(list_senior_grants);
            senior_grants.iter().all(|&other| self.is_cancelled_in_context(other, control))
        };
        let mut subject_grants = inputs.partner_origins.index_subject_grants(Trace::Records(scope), self);
        subject_grants.retain(|_, origin| records.contains_key(origin));
        subject_grants.extend(self.index_subject_grants(&records, scope));
        let rules = Rules {
            trace: Trace::Records(scope),
            subject_grants,
            is_transitive: &|grant, origin| !is_continued || is_removable(grant, origin),
            is_trusted: &|grant, origin| {
                origin.is_none() && cascaded.is_none_or(|cascaded| cascaded.find_grant_origin(grant).is_none())
            },
            ignores_repetitions: scope == Scope::Requested,
        };
        Provenance::new(self, inputs, Box::new(find_key_origin), rules)
    }

    /// Returns the admin grants that the cascades against admins have ended, or those that the request is to end.
    fn index_subject_grants(&self, records: &BTreeMap<PostId, &CascadeRecord>, scope: Scope) -> HashMap<u32, Origin> {
        let (authority, mut grants) = (&self.authority, HashMap::default());
        for record in records.values().filter(|_| scope == Scope::Requested) {
            let admin_grants = record.admins.iter().flat_map(|admin| self.iterate_admin_grants(admin));
            grants.extend(admin_grants.map(|grant| (grant, record.id)));
        }
        for admin in authority.iterate_admins().filter(|_| !records.is_empty()) {
            for &removal in &admin.get_details().revocations {
                let (post, removal_index) = (authority.get_post(removal), authority.get_control(removal).log_index);
                let record = match RemovalCause::decode(post) {
                    Some(RemovalCause::Subject(id)) => records.get(&id),
                    _ => records.get(&post.id()).filter(|record| record.admins.contains(&admin.get_identity())),
                };
                let record = record.filter(|record| record.signer == post.header().key);
                let Some(record) = record.filter(|_| authority.sets.contains(self.history, removal)) else { continue };
                // An endorsement covers the record, but not the removals that its revoked signer adds on old parents.
                if matches!(scope, Scope::Continued | Scope::Unattended) && self.is_late_post(removal_index) {
                    continue;
                }
                let ended_grants = self.iterate_admin_grants(&admin.get_identity()).filter(|&grant| {
                    self.is_in_context(self.get_grant_index(grant), removal_index)
                        || authority.is_cancelled_directly(grant, removal)
                });
                grants.extend(ended_grants.map(|grant| (grant, record.id)));
            }
        }
        grants
    }

    /// Tells whether the author of `record` is an admin only by grants that follow it. Their issuers have kept the members.
    fn is_superseded(&self, record: &CascadeRecord) -> bool {
        let Some(record_index) = self.get_index(&record.id) else { return false };
        let mut grants = self.iterate_admin_grants(&record.identity).filter(|&grant| self.is_live(grant)).peekable();
        grants.peek().is_some() && grants.all(|grant| self.is_in_context(record_index, self.get_grant_index(grant)))
    }

    /// Tells whether a key notice that lacks `record` has retired `author` with entry `index` in its past.
    fn is_accepted(&self, index: u32, author: &(IdentityId, PublicKey), record: &CascadeRecord) -> bool {
        let record_index = self.get_index(&record.id);
        self.iterate_key_notices(author).any(|notice| {
            self.has_seen(notice, index)
                && !record_index.is_some_and(|record_index| self.is_in_context(record_index, notice))
        })
    }

    /// Tells whether a key notice has retired the signer of entry `index` without that entry in its past.
    fn is_late_post(&self, index: u32) -> bool {
        self.iterate_key_notices(&self.get_author(index)).any(|notice| !self.has_seen(notice, index))
    }

    /// Returns the entries of the key notices in whose past `key` is revoked.
    fn iterate_key_notices(&self, (identity, key): &(IdentityId, PublicKey)) -> impl Iterator<Item = u32> + use<'_> {
        let authority = &self.authority;
        let subject = authority.find_subject(&self.tangle, &identity.0).zip(self.select_key_grant(identity, key));
        subject.into_iter().flat_map(move |(subject, key_grant)| {
            let notices = subject.get_details().notices.iter().map(|&notice| authority.get_control(notice));
            notices
                .filter(move |notice| {
                    notice.log_index < self.len() && authority.is_cancelled(key_grant, notice.history)
                })
                .map(|notice| notice.log_index)
        })
    }

    /// Returns the role of `grant`, lowered by its subject's demotions. It is `None` if another revocation cancels `grant`.
    fn find_remaining_role(&self, grant: u32) -> Option<Role> {
        let (authority, details) = (&self.authority, self.authority.get_grant(grant));
        let mut cancellers = authority.list_cancellers(grant, 0);
        cancellers.retain(|canceller| authority.sets.contains(self.history, *canceller));
        cancellers.into_iter().try_fold(details.get_role(), |role, canceller| {
            let Kind::Revoke { kept_role, .. } = authority.get_post(canceller).kind() else { return None };
            // The demotion of an issuer cancels its concurrent grants entirely, by R3.
            let is_direct = self.is_in_context(self.get_grant_index(grant), authority.get_control(canceller).log_index)
                || self.is_live(details.proof);
            kept_role.filter(|_| is_direct).map(|kept_role| kept_role.min(role))
        })
    }
}

/// How far a search from the subjects of records goes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Scope {
    /// Through every derived admin.
    Complete,
    /// Like `Complete`. An admin is also derived if the other grants only repeat a derived one.
    Requested,
    /// Up to the admins whom the record's author cannot remove.
    Disputed,
    /// Like `Disputed`, without the admins whose removal the notice of its revoked signer had not seen.
    Continued,
    /// Like `Continued`, without what the person had accepted before another device signed the record.
    Unattended,
}

impl<'a> CascadePlan<'a> {
    /// Returns the removals and demotions that the person's cascades require, and that the person may sign.
    pub fn list_due_removals(&self) -> Vec<Addition> {
        self.list_own_additions(&self.records_in_force, Scope::Unattended)
    }

    /// Returns the further members whom the person's records would remove if the person repeated those cascades. A thief may
    /// have signed such a record, so no device acts on it.
    pub fn list_disputed_members(&self) -> Vec<Addition> {
        let due = HashMap::from_iter(self.list_due_removals().into_iter().map(|due| (due.identity, due.kept_role)));
        let mut additions = self.list_own_additions(self.inputs.records, Scope::Disputed);
        additions.retain(|addition| due.get(&addition.identity) != Some(&addition.kept_role));
        additions
    }

    /// Returns the person's records that the feed lacks although a live grant derives from them. Other admins need those.
    pub fn list_unlinked_records(&self) -> BTreeSet<PostId> {
        let members = self.feed.authority.iterate_members();
        let grants = members.flat_map(|member| self.feed.iterate_role_grants(&member.get_identity()));
        let ids =
            grants.filter_map(|grant| self.cascaded.find_grant_origin(grant).filter(|_| self.feed.is_live(grant)));
        ids.filter(|id| self.feed.get_index(id).is_none() && self.inputs.identity_log.contains(id)).collect()
    }

    /// Returns the other members that the request's subjects have added or promoted, directly or transitively.
    ///
    /// Unlike in a due removal, a grant spares nobody if it follows the derived one, whose role its issuer may have taken for
    /// granted. Nor does a concurrent grant of a revoked key or admin, whose own report has omitted the member.
    pub fn list_additions(&self) -> Vec<Addition> {
        let Some(request) = self.inputs.request else { return Vec::new() };
        let feed = self.feed;
        let has_live_issuers = |grant: u32| {
            let index = feed.get_original_grant(feed.get_grant_index(grant));
            [index].iter().chain(self.inputs.invited_grants.get(&index)).all(|&cause| {
                let proofs = feed.log.get_entry(cause).proofs;
                feed.authority.is_root_grant(grant) || feed.is_live(proofs.key_grant) && feed.is_live(proofs.role_grant)
            })
        };
        let is_independent = |grant: u32, derived_grants: &[u32]| {
            let precedes =
                |earlier, later| feed.is_in_context(feed.get_grant_index(earlier), feed.get_grant_index(later));
            !derived_grants.iter().any(|&derived| precedes(derived, grant))
                && (derived_grants.iter().all(|&derived| precedes(grant, derived)) || has_live_issuers(grant))
        };
        let mut additions = self.list_derived_members(self.get_requested(), is_independent);
        additions.retain(|addition| !request.admins.contains(&addition.identity));
        additions
    }

    /// Returns `None` if the person has none of `records`.
    fn trace_own_records(&self, records: &[&'a CascadeRecord], scope: Scope) -> Option<Provenance<'a>> {
        let identity = self.inputs.identity_log.tangle();
        let records = Vec::from_iter(records.iter().copied().filter(|record| record.identity == identity));
        (!records.is_empty()).then(|| self.feed.trace_records(self.inputs, &records, scope, Some(&self.cascaded)))
    }

    fn list_own_additions(&self, records: &[&'a CascadeRecord], scope: Scope) -> Vec<Addition> {
        let identity = self.inputs.identity_log.tangle();
        let Some(provenance) = self.trace_own_records(records, scope) else { return Vec::new() };
        let mut additions = self.list_derived_members(&provenance, |_, _| true);
        additions.retain(|addition| self.feed.may_remove(&identity, &addition.identity));
        additions
    }

    /// Returns the other members with a live grant in `provenance` above the role of their other grants. Those must derive from
    /// no cascade, and pass `is_independent`, which also gets the member's live derived grants.
    fn list_derived_members(
        &self,
        provenance: &Provenance,
        is_independent: impl Fn(u32, &[u32]) -> bool,
    ) -> Vec<Addition> {
        let (feed, own_identity) = (self.feed, self.inputs.identity_log.tangle());
        let get_role = |grant: u32| feed.authority.get_grant(grant).get_role();
        let find_addition = |identity: IdentityId| {
            let (mut derived_grants, other_grants): (Vec<_>, Vec<_>) =
                feed.iterate_role_grants(&identity).partition(|&grant| provenance.find_grant_origin(grant).is_some());
            // The tangle of an original knows the member's other grants, so it decides, and the removal is copied from there.
            derived_grants.retain(|&grant| feed.is_live(grant) && provenance.find_local_origin(grant).is_some());
            let highest_grant = derived_grants.iter().copied().max_by_key(|&grant| get_role(grant))?;
            let kept_grants = other_grants.into_iter().filter(|&grant| {
                self.cascaded.find_grant_origin(grant).is_none() && is_independent(grant, &derived_grants)
            });
            let kept_role = kept_grants.filter_map(|grant| feed.find_remaining_role(grant)).max();
            let (role, cascade) = (feed.get_role(&identity)?, provenance.find_grant_origin(highest_grant)?);
            (kept_role < Some(get_role(highest_grant))).then_some(Addition { identity, role, kept_role, cascade })
        };
        let identities = feed.authority.iterate_members().map(|member| member.get_identity());
        identities.filter(|identity| *identity != own_identity).filter_map(find_addition).collect()
    }

    fn get_requested(&self) -> &Provenance<'a> {
        self.requested.get_or_init(|| {
            self.feed.trace_records(self.inputs, self.inputs.request.as_slice(), Scope::Requested, Some(&self.cascaded))
        })
    }

    fn get_recorded(&self) -> &Provenance<'a> {
        self.recorded.get_or_init(|| self.feed.trace_records(self.inputs, self.inputs.records, Scope::Complete, None))
    }

    /// Each origin is a `revoke_key`. As in a cascade, the keys that its signer has added do not derive from it.
    fn get_revoked(&self) -> &Provenance<'a> {
        self.revoked.get_or_init(|| {
            let directory = self.directory;
            let find_key_origin = move |(identity, key): &(IdentityId, PublicKey), _| {
                directory.search_issuers(identity, key, |info, descendants| {
                    let find_signer = |graph: &Graph| Some(graph.get_author(graph.get_index(&info.revoked_by?)?).1);
                    let signer = find_signer(directory.identity_log).or_else(|| find_signer(directory.feed))?;
                    info.revoked_by.filter(|_| !descendants.contains(&signer))
                })
            };
            let rules = Rules {
                trace: Trace::RevokedKeys,
                subject_grants: HashMap::default(),
                is_transitive: &|_, _| true,
                is_trusted: &|grant, _| self.cascaded.find_grant_origin(grant).is_none(),
                ignores_repetitions: false,
            };
            Provenance::new(self.feed, self.inputs, Box::new(find_key_origin), rules)
        })
    }
}
