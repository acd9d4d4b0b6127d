//! What all typed errors have in common.

/// The category of an [`Error`](super::Error), for callers that do not handle each cause.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ErrorKind {
    /// An argument, ticket, phrase or file is malformed.
    InvalidInput,
    /// The key or the identity lacks a right.
    Forbidden,
    NotFound,
    /// The request contradicts the present state, as a reused idempotency key or a used invite does.
    Conflict,
    TooLarge,
    RateLimited,
    /// A peer or relay that the operation needs cannot be reached or declined, or the device has stopped.
    Unavailable,
    TimedOut,
    /// Reading or writing the data directory failed.
    Storage,
}

/// The fields of an error by name, for a translation of its message.
pub type ErrorParameters = std::collections::BTreeMap<&'static str, String>;

/// Defines the error enum of one area. Each variant has fields that implement `Display`, an [`ErrorKind`] and a cause
/// code. The codes are part of the HTTP API, so a released one never changes.
macro_rules! define_error {
    (
        $(#[$attribute:meta])*
        pub enum $name:ident {
            $(
                $(#[$variant_attribute:meta])*
                $variant:ident $({ $($field:ident: $type:ty),* $(,)? })? => ($kind:ident, $cause:literal),
            )*
        }
    ) => {
        $(#[$attribute])*
        #[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
        #[non_exhaustive]
        pub enum $name {
            $($(#[$variant_attribute])* $variant $({ $($field: $type),* })?,)*
        }

        impl $name {
            pub(crate) const CAUSES: &[&str] = &[$($cause),*];

            pub(crate) fn classify(&self) -> ($crate::error::ErrorKind, &'static str) {
                match self {
                    $(Self::$variant { .. } => ($crate::error::ErrorKind::$kind, $cause),)*
                }
            }

            pub(crate) fn list_parameters(&self) -> $crate::error::ErrorParameters {
                match self {
                    $(Self::$variant $({ $($field),* })? => [$($((stringify!($field), $field.to_string())),*)?].into(),)*
                }
            }
        }
    };
}
