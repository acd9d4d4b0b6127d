//! Granting, revoking and restoring roles in a feed.

use std::collections::BTreeMap;

use bytes::Bytes;
use tangle_core::limits::MAX_SUBJECTS;
use tangle_core::{Graph, IdentityId, Kind, PostId, Role, TangleId, VerifiedPost};
use tangle_sync::Time;

use super::DeviceNode;
use crate::limits::MAX_REQUEST_IDENTITIES;
use crate::{Contact, Error, Member, Membership, Result, RevocationReport};

impl DeviceNode {
    pub fn list_members(&mut self, feed: TangleId) -> Result<Vec<Member>> {
        let members = self.inspect_feed(feed, Graph::list_members)?.into_iter();
        Ok(members.map(|member| Member { identity: member.identity, role: member.role }).collect())
    }

    /// Gives `role` to `contacts`, and demotes those with a higher one. Returns the ID of the first `grant`.
    ///
    /// The grant links all that this device knows of each identity log, so the log of a bare ID must be here already:
    /// see [`look_up_identity`](Self::look_up_identity).
    pub fn grant_role(&mut self, now: Time, feed: TangleId, contacts: Vec<Contact>, role: Role) -> Result<PostId> {
        check_grantable(role)?;
        self.check_admin(feed)?;
        let mut logs: BTreeMap<IdentityId, Vec<VerifiedPost>> = BTreeMap::new();
        for contact in contacts {
            logs.entry(contact.identity).or_default().extend(contact.posts);
        }
        check_identity_count(logs.len())?;
        for (identity, posts) in &mut logs {
            *posts = self.collect_identity_log(feed, *identity, std::mem::take(posts))?;
        }
        let logs: Vec<_> = logs.into_iter().collect();
        let mut first_id = None;
        for logs in logs.chunks(MAX_SUBJECTS) {
            let identities = logs.iter().map(|(identity, _)| *identity).collect();
            let posts: Vec<_> = logs.iter().flat_map(|(_, posts)| posts).cloned().collect();
            let ids = self.sign_posts(now, feed, None, |composer, graph| {
                composer.compose_grant(graph, identities, role, &posts, Bytes::new())
            })?;
            first_id.get_or_insert(ids[0]);
        }
        Ok(first_id.expect("there is at least one identity"))
    }

    /// Removes `identities` from `feed`, and reports the members that they had added.
    pub fn revoke_members(
        &mut self,
        now: Time,
        feed: TangleId,
        mut identities: Vec<IdentityId>,
    ) -> Result<RevocationReport> {
        self.check_followed(&feed)?;
        identities.sort_unstable();
        identities.dedup();
        check_identity_count(identities.len())?;
        let mut first_id = None;
        for identities in identities.chunks(MAX_SUBJECTS) {
            let kind = Kind::Revoke { identities: identities.to_vec(), kept_role: None };
            let ids = self
                .sign_posts(now, feed, None, |composer, graph| composer.compose_feed_post(graph, kind, Bytes::new()))?;
            first_id.get_or_insert(ids[0]);
        }
        let members = self.inspect_feed(feed, |graph| graph.list_members_added_by_admins(&identities))?.into_iter();
        Ok(RevocationReport {
            id: first_id.expect("there is at least one identity"),
            added_keys: Vec::new(),
            added_members: members
                .map(|member| Membership { feed, identity: member.identity, role: member.role })
                .collect(),
            pending_notice_feeds: Vec::new(),
        })
    }

    /// Gives up the person's role, if any, and stops following. Returns the ID of the `revoke`.
    pub fn leave_feed(&mut self, now: Time, feed: TangleId) -> Result<Option<PostId>> {
        let id = match self.get_role(feed)? {
            None => None,
            Some(Role::Owner) => {
                return Err(Error::Forbidden("the owner cannot leave a feed; stop following it instead".into()));
            }
            Some(_) => Some(self.revoke_members(now, feed, vec![self.context.identity.id])?.id),
        };
        self.unfollow_feed(now, feed)?;
        Ok(id)
    }

    /// Lists the members whose grants lapsed, or whom a since-revoked key or admin removed, with their former roles.
    pub fn list_lapsed_members(&mut self, feed: TangleId) -> Result<Vec<Member>> {
        let mut roles: BTreeMap<IdentityId, Role> = BTreeMap::new();
        for grant in self.inspect_feed(feed, Graph::list_lapsed_grants)? {
            roles.entry(grant.identity).and_modify(|role| *role = grant.role.max(*role)).or_insert(grant.role);
        }
        Ok(roles.into_iter().map(|(identity, role)| Member { identity, role }).collect())
    }

    /// Grants lapsed members their former roles: those in `identities`, or all if it is empty. Returns them.
    pub fn restore_members(&mut self, now: Time, feed: TangleId, identities: &[IdentityId]) -> Result<Vec<Member>> {
        self.check_admin(feed)?;
        let mut members = self.list_lapsed_members(feed)?;
        members.retain(|member| {
            member.identity != self.context.identity.id
                && (identities.is_empty() || identities.contains(&member.identity))
        });
        if let Some(identity) = identities.iter().find(|id| !members.iter().any(|member| member.identity == **id)) {
            return Err(Error::NotFound(format!("identity {identity} has no lapsed role in feed {feed}")));
        }
        for role in [Role::Admin, Role::Writer, Role::Reader] {
            let restored = members.iter().filter(|member| member.role == role);
            let contacts: Vec<_> =
                restored.map(|member| Contact { identity: member.identity, posts: Vec::new() }).collect();
            if !contacts.is_empty() {
                self.grant_role(now, feed, contacts, role)?;
            }
        }
        Ok(members)
    }

    /// Returns the person's role in the followed `feed`.
    pub fn get_role(&mut self, feed: TangleId) -> Result<Option<Role>> {
        self.check_followed(&feed)?;
        self.context.find_role(feed)
    }

    /// Fails unless this device may grant roles in `feed`.
    pub fn check_admin(&mut self, feed: TangleId) -> Result<()> {
        let role = self.get_role(feed)?;
        if role < Some(Role::Admin) {
            let actual = role.map_or("no role".into(), |role| format!("the role `{role}`"));
            return Err(Error::Forbidden(format!(
                "granting a role requires the role `admin`, but you have {actual} in feed {feed}"
            )));
        }
        if !self.context.identity.is_live_device() {
            return Err(Error::Forbidden(
                "granting a role requires a key of level `standard` that has not been revoked".into(),
            ));
        }
        Ok(())
    }

    /// Calls `read` with the graph of the followed `feed`, or returns the default if none of it has arrived.
    pub(super) fn inspect_feed<T: Default>(&mut self, feed: TangleId, read: impl FnOnce(&Graph) -> T) -> Result<T> {
        self.check_followed(&feed)?;
        Ok(self.get_store_mut().get_graph(&feed)?.map(read).unwrap_or_default())
    }

    /// Returns the union of `posts` and this device's copies of an identity log, ancestors first.
    fn collect_identity_log(
        &mut self,
        feed: TangleId,
        identity: IdentityId,
        mut posts: Vec<VerifiedPost>,
    ) -> Result<Vec<VerifiedPost>> {
        for (tangle, position) in [identity, feed].into_iter().chain(self.list_followed_feeds()).zip(0..) {
            // The other feeds are a last resort, because each must be loaded.
            if position >= 2 && !posts.is_empty() {
                break;
            }
            let graph = self.get_store_mut().get_graph(&tangle)?;
            posts.extend(graph.map(|graph| graph.list_identity_posts(&identity)).unwrap_or_default());
        }
        let posts = Graph::new(identity).insert(posts).appended;
        if posts.is_empty() {
            return Err(Error::NotFound(format!(
                "identity {identity} is known neither to this device nor to a reachable relay; use the person's \
                 contact ticket, which `tangle status` shows"
            )));
        }
        Ok(posts)
    }
}

pub(super) fn check_grantable(role: Role) -> Result<()> {
    match role {
        Role::Owner => {
            Err(Error::InvalidInput("the role `owner` cannot be granted; expected reader, writer or admin".into()))
        }
        _ => Ok(()),
    }
}

pub(crate) fn check_identity_count(count: usize) -> Result<()> {
    match count {
        0 => Err(Error::InvalidInput("the request names no identities".into())),
        1..=MAX_REQUEST_IDENTITIES => Ok(()),
        _ => {
            Err(Error::TooLarge(format!("the request names {count} identities; the limit is {MAX_REQUEST_IDENTITIES}")))
        }
    }
}
