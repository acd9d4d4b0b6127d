//! The errors of a device: one enum for each area.
//!
//! A message names the cause, and the next step if that is the same in every interface. It never names a command or a
//! button: an interface adds its hints and translations by [`Error::get_cause`].

#[macro_use]
mod definition;

mod access;
mod app;
mod archive;
mod attachment;
mod contact;
mod conversation;
mod disk;
mod feed;
mod invite;
mod moderation;
mod network;
mod peer;
mod phrase;
mod view;

use tangle_core::{ComposeError, Rejection, TicketError};

pub use self::access::AccessError;
pub use self::app::AppError;
pub use self::archive::ArchiveError;
pub use self::attachment::AttachmentError;
pub use self::contact::ContactError;
pub use self::conversation::ConversationError;
pub use self::definition::{ErrorKind, ErrorParameters};
pub use self::disk::DiskError;
pub use self::feed::FeedError;
pub use self::invite::{InviteError, JoinRefusal};
pub use self::moderation::ModerationError;
pub use self::network::NetworkError;
pub use self::peer::PeerError;
pub use self::phrase::PhraseError;
pub use self::view::ViewError;

/// The result of a device operation.
pub type Result<T, E = Error> = std::result::Result<T, E>;

const SHUT_DOWN_CAUSE: &str = "shut_down";

macro_rules! combine_errors {
    ($($area:ident($type:ty),)*) => {
        /// Why a device operation failed. A failed operation has signed and stored nothing, unless its message says so.
        #[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
        #[non_exhaustive]
        pub enum Error {
            $(#[error(transparent)] $area(#[from] $type),)*
            #[error("the device has been shut down")]
            ShutDown,
        }

        impl Error {
            /// Lists every value of [`get_cause`](Self::get_cause).
            pub fn list_causes() -> Vec<&'static str> {
                [$(<$type>::CAUSES,)* &[SHUT_DOWN_CAUSE]].concat()
            }

            pub fn list_parameters(&self) -> ErrorParameters {
                match self {
                    $(Self::$area(error) => error.list_parameters(),)*
                    Self::ShutDown => ErrorParameters::new(),
                }
            }

            fn classify(&self) -> (ErrorKind, &'static str) {
                match self {
                    $(Self::$area(error) => error.classify(),)*
                    Self::ShutDown => (ErrorKind::Unavailable, SHUT_DOWN_CAUSE),
                }
            }
        }
    };
}

combine_errors! {
    Access(AccessError),
    App(AppError),
    Invite(InviteError),
    Join(JoinRefusal),
    Moderation(ModerationError),
    View(ViewError),
    Archive(ArchiveError),
    Attachment(AttachmentError),
    Contact(ContactError),
    Conversation(ConversationError),
    Disk(DiskError),
    Feed(FeedError),
    Network(NetworkError),
    Peer(PeerError),
    Phrase(PhraseError),
}

impl From<ComposeError> for Error {
    fn from(error: ComposeError) -> Self {
        Self::Feed(match error {
            ComposeError::Rejected(
                rejection @ (Rejection::SubjectKeyNotAdded { .. } | Rejection::SubjectNotGranted { .. }),
            ) => FeedError::UnknownSubject { rejection },
            ComposeError::Rejected(rejection) => FeedError::Unauthorized { rejection },
            ComposeError::EmptyTangle(feed) => FeedError::NoGrant { feed },
            ComposeError::Format(_) | ComposeError::WrongKind { .. } | ComposeError::LegacyChange => {
                FeedError::MalformedPost { detail: error.to_string() }
            }
        })
    }
}

impl From<TicketError> for Error {
    fn from(error: TicketError) -> Self {
        NetworkError::InvalidTicket { detail: error.to_string() }.into()
    }
}

impl Error {
    pub fn get_kind(&self) -> ErrorKind {
        self.classify().0
    }

    /// Returns a stable identifier of the cause, such as `empty_scope`.
    pub fn get_cause(&self) -> &'static str {
        self.classify().1
    }
}

/// Logs the failure of background work that a later event repeats.
pub(crate) fn log_failure<T>(action: &str, result: Result<T>) -> Option<T> {
    debug_assert!(!result.as_ref().is_err_and(Error::is_loading), "the parked step to {action} is not repeated");
    result.inspect_err(|error| tracing::warn!(%error, "cannot {action}")).ok()
}
