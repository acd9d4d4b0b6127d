//! Reports to a feed's admins, and the removal of all posts of a member. `docs/guide/moderation.md` has the rules.

mod purges;
mod removed_members;
mod reports;

pub use self::purges::PurgeProgress;
pub(crate) use self::purges::Purges;
pub use self::removed_members::RemovedMember;
pub use self::reports::Report;
pub(crate) use self::reports::ReportTargets;
