use tangle_core::{PostId, Role, TangleId};

define_error! {
    /// A failure to find, read or change a post.
    pub enum ViewError {
        #[error("this device has no posts of feed {feed}")]
        EmptyFeed { feed: TangleId } => (NotFound, "empty_feed"),
        #[error("this device knows no post {id}")]
        UnknownPost { id: PostId } => (NotFound, "unknown_post"),
        #[error("post {id} is not a shown message of this feed")]
        NotMessage { id: PostId } => (NotFound, "not_a_message"),
        #[error("post {id} is not an edit, deletion or hiding in a followed feed")]
        UnknownChange { id: PostId } => (NotFound, "unknown_change"),
        #[error("this device knows no {noun} {query:?}")]
        NoMatch { noun: String, query: String } => (NotFound, "no_match"),
        #[error("{noun} {query:?} has {match_count} matches; use an ID, such as {ids}")]
        AmbiguousQuery { noun: String, query: String, match_count: usize, ids: String } => (Conflict, "ambiguous_query"),
        #[error("limit is {post_count}; it must be from 1 to {limit}")]
        InvalidPageSize { post_count: usize, limit: usize } => (InvalidInput, "invalid_page_size"),
        #[error("text has {byte_count} bytes; the limit is {limit}")]
        TextTooLarge { byte_count: usize, limit: usize } => (TooLarge, "text_too_large"),
        #[error("post {id} has been deleted")]
        PostDeleted { id: PostId } => (Conflict, "post_deleted"),
        #[error("an admin has removed post {id}")]
        PostRemoved { id: PostId } => (Conflict, "post_removed"),
        #[error("no reachable relay or device retains the text and all files of post {id}, so it is not restored")]
        NoRetainedCopy { id: PostId } => (Conflict, "no_retained_copy"),
        #[error("only its author can edit, delete or restore a post")]
        NotAuthor => (Forbidden, "not_author"),
        #[error("an app key can change only its own posts")]
        NotSignedByApp => (Forbidden, "not_signed_by_app"),
        #[error("an app key cannot hide posts or show them again")]
        AppCannotHide => (Forbidden, "app_cannot_hide"),
        #[error("this change to a post requires the role `{role}`")]
        ChangeNeedsRole { role: Role } => (Forbidden, "change_needs_role"),
        #[error("emoji must consist of emoji characters, and have at most {limit} bytes")]
        InvalidEmoji { limit: usize } => (InvalidInput, "invalid_emoji"),
        #[error("the feed has {limit} pinned posts, which is the limit; unpin one")]
        TooManyPins { limit: usize } => (TooLarge, "too_many_pins"),
        #[error("feed {feed} is being repaired; retry")]
        FeedInRepair { feed: TangleId } => (Storage, "feed_in_repair"),
        #[error("the search query must have a word, and at most {limit} bytes")]
        InvalidQuery { limit: usize } => (InvalidInput, "invalid_query"),
        #[error("after is not the next of an earlier search")]
        InvalidSearchCursor => (InvalidInput, "invalid_search_cursor"),
    }
}
