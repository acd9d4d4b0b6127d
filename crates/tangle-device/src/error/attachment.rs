use tangle_core::PostId;

define_error! {
    /// A failure to attach a file or to read one.
    pub enum AttachmentError {
        #[error("a post has at most {count_limit} attachments, of {byte_limit} bytes together")]
        TooLarge { count_limit: usize, byte_limit: usize } => (TooLarge, "attachments_too_large"),
        #[error("{detail}")]
        Invalid { detail: String } => (InvalidInput, "invalid_attachment"),
        #[error("post {id} shows no attachment with index {index}")]
        Unknown { id: PostId, index: usize } => (NotFound, "unknown_attachment"),
        #[error("offset is {offset}, but the attachment has only {byte_count} bytes")]
        InvalidOffset { offset: u32, byte_count: u32 } => (InvalidInput, "invalid_offset"),
        #[error("the author of post {id} signed an attachment that nobody can decrypt")]
        Malformed { id: PostId } => (Conflict, "malformed_attachment"),
        #[error("no connected relay or device sends the attachment of post {id}; this device keeps asking for it")]
        Unavailable { id: PostId } => (Unavailable, "attachment_unavailable"),
    }
}

impl From<tangle_core::AttachmentError> for crate::Error {
    fn from(error: tangle_core::AttachmentError) -> Self {
        use tangle_core::limits::{MAX_ATTACHMENT_BYTES, MAX_ATTACHMENTS};
        Self::Attachment(match error {
            tangle_core::AttachmentError::TooLarge => {
                AttachmentError::TooLarge { count_limit: MAX_ATTACHMENTS, byte_limit: MAX_ATTACHMENT_BYTES }
            }
            _ => AttachmentError::Invalid { detail: error.to_string() },
        })
    }
}
