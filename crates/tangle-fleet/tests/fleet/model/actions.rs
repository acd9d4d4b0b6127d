//! The steps of a walk, and the planted bugs.

/// A violation of the rule by its caller.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    SignsInEarlierView,
    WipeKeepsId,
    RollbackKeepsId,
    DamageKeepsId,
    StraddlingReceiptsCount,
    IncompleteReceiptsCount,
    LateCopyView,
    LateVoteStamp,
    EarlyVotes,
    EarlyCheckpoint,
    EarlyDeletion,
    RecoveryFromOldView,
    DeletionKeepsCompleteView,
    NewStoreKeepsCompleteView,
    LateCompleteView,
    CompleteViewWithoutPosts,
    RecoveryWithoutGap,
    /// It makes no read stale, but leaves stores incomplete.
    NoCompleteView,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Exclude,
    Include,
    /// Starts or cancels a drain.
    Drain,
    /// Accepts the loss of a relay, or adds a new one with its key.
    Remove,
    Checkpoint,
    /// Replaces a log that has lost its quorum. Views that no store has adopted are lost.
    Recover,
    Wipe,
    Backup,
    Rollback,
    Damage,
    Adopt,
    Publish,
    Sign,
    /// Starts or finishes a copy.
    Copy,
    /// Lets all stores, or all included ones, adopt the last view and copy each other.
    Synchronize,
    Delete,
    BeginRead,
    Vote,
    /// Records the complete view that follows from the store's copies.
    RecordCompleteView,
    /// Starts or finishes a copy that passes on the source's complete view, and is no listing.
    FetchCompleteView,
    /// Drops the proofs of the store's copies, as a disconnection does for a partly fetched listing.
    ForgetCopies,
    /// Publishes a post, which two acting stores of the relay's view sign.
    Save,
    /// Replaces the log by one that continues from the relay's view.
    RecoverWithLostViews,
}

/// An action, a relay's index, and a random argument.
pub type Step = (Action, usize, usize);
