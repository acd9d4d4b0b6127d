use std::path::Path;

use tangle_core::{PostId, PublicKey, TangleId};
use tangle_store::StoreError;

define_error! {
    /// A failure to use the data directory or its store.
    pub enum DiskError {
        #[error("{directory} has no identity")]
        NotInitialized { directory: String } => (Storage, "not_initialized"),
        #[error("{directory} already has an identity; choose another data directory")]
        AlreadyInitialized { directory: String } => (Storage, "already_initialized"),
        #[error("another process is using the data directory {directory}; stop it or choose another data directory")]
        Locked { directory: String } => (Storage, "data_directory_locked"),
        #[error(
            "damage has destroyed the identity in {directory}; restore a backup, or pair or recover the device in a \
             new data directory"
        )]
        IdentityLost { directory: String } => (Storage, "identity_lost"),
        #[error("{path} is missing; restore it from a backup, or pair or recover the device in a new data directory")]
        MissingKeyFile { path: String } => (Storage, "missing_key_file"),
        #[error("{path} is not a key: {detail}")]
        InvalidKeyFile { path: String, detail: String } => (Storage, "invalid_key_file"),
        #[error("the store belongs to key {store_key}, but the device has key {device_key}")]
        OtherKey { store_key: PublicKey, device_key: PublicKey } => (Storage, "store_of_other_key"),
        #[error("cannot {action} {path}: {detail}")]
        File { action: &'static str, path: String, detail: String } => (Storage, "file_failed"),
        #[error("cannot write to the store: {detail}; nothing has changed")]
        WriteFailed { detail: String } => (Storage, "write_failed"),
        #[error(
            "cannot write to the store: {detail}; the change is pending, and takes effect if the disk works again \
             before the device stops"
        )]
        CommitPending { detail: String } => (TimedOut, "commit_pending"),
        #[error("a stored record of {tangle} is damaged and is being repaired; try again")]
        Repairing { tangle: TangleId } => (Storage, "repairing"),
        #[error("a part of {tangle} is being read from the disk; try again")]
        Loading { tangle: TangleId } => (Storage, "store_loading"),
        #[error("the relays may still have the lost posts; connect, and repair once the device is current")]
        RepairNeedsRelays => (Conflict, "repair_needs_relays"),
        #[error("post {id} is not among the drafts and lost actions that a repair lists")]
        NotStranded { id: PostId } => (NotFound, "not_stranded"),
        #[error("damage took a file of draft {id}; post its text again by hand, and discard the draft")]
        DraftFilesLost { id: PostId } => (Conflict, "draft_files_lost"),
        #[error("the store is busy; retry in 1 s")]
        Busy => (RateLimited, "store_busy"),
        #[error("{detail}")]
        Store { detail: String } => (Storage, "store_failed"),
    }
}

impl DiskError {
    pub fn from_io(action: &'static str, path: &Path, error: &std::io::Error) -> Self {
        Self::File { action, path: path.display().to_string(), detail: error.to_string() }
    }
}

impl super::Error {
    /// Tells whether the call was parked. See [`tangle_store::Store::try_step`].
    pub(crate) fn is_loading(&self) -> bool {
        matches!(self, Self::Disk(DiskError::Loading { .. }))
    }
}

impl From<StoreError> for super::Error {
    fn from(error: StoreError) -> Self {
        Self::Disk(match error {
            StoreError::Loading { tangle } => DiskError::Loading { tangle },
            StoreError::Busy { .. } => DiskError::Busy,
            StoreError::Damaged { tangle } | StoreError::DamagedGraph { tangle } => DiskError::Repairing { tangle },
            _ => DiskError::Store { detail: error.to_string() },
        })
    }
}
