//! Post format, signatures, graph index, authorization and display order, without I/O.

mod attachment;
mod authorization;
mod base32;
mod change;
mod codec;
mod compose;
pub mod encryption;
mod envelope;
mod graph;
mod id;
mod key;
mod key_proof;
pub mod limits;
mod paging;
mod post;
mod prefetch;
mod provisional_relay;
pub mod push;
mod receipt;
mod roster;
mod serialize;
mod ticket;
mod verify;

pub use attachment::{
    Attachment, AttachmentError, AttachmentManifest, EncryptedAttachments, NewAttachment, encode_with_attachments,
};
pub use authorization::{Action, Rejection};
pub use base32::ParseError;
pub use change::{
    Change, ChangeBody, ChangeDenial, ChangeKind, ChangeOutcome, ChangeSigner, ChangedValue, RepetitionBody,
    encode_edit, select_winner,
};
pub use codec::{
    DecodeError, Dictionary, PostDecoder, PostEncoder, UnsupportedPost, decode_posts, encode_posts, encode_slices,
};
pub use compose::{ComposeError, Composer, Composition, Removal, RequiredAncestors, RootTerms, prefetch_composition};
pub use envelope::{open_envelope, seal_envelope};
pub use graph::*;
pub use id::{IdPrefix, IdentityId, PostId, TangleId};
pub use key::{PublicKey, SecretKey, Signature};
pub use key_proof::{KeyProof, KeyProofError};
pub use paging::{PageFault, PageKey, PageSource, PostReferences, catch_page_fault, visit_past_faults};
pub use post::{
    BodyDigest, COMMON_PART, ClearBody, ContentExtension, ContentReferences, ControlField, ExtraParts, Format2Fields,
    FormatError, Header, KeyLevel, Kind, Order, PartSlice, PartsRoot, Post, PostBody, PostFormat, PostParts, Role,
    SeenLists, SliceId, Span, UnknownFormat, VerifiedPost, create_identity_root, derive_identity_id, prefetch_posts,
    sign_consent, sign_post, verify_consent, verify_post_signature,
};
pub use prefetch::{PREFETCH_COUNT, PrefetchBatch};
pub use provisional_relay::{PROVISIONAL_ROSTER_VERSION, ProvisionalCertificate};
pub use receipt::{Coverage, Receipt};
pub use roster::{
    KeyChange, NetworkTicket, OperatorKeys, RelayInfo, Roster, RosterError, RosterExtension, RosterHash, SignedRoster,
};
pub use serialize::append_serialized;
pub use ticket::{TicketError, decode_ticket, encode_ticket};
pub use verify::verify_posts;
