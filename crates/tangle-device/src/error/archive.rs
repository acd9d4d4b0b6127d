define_error! {
    /// A failure to read or write an export file.
    pub enum ArchiveError {
        #[error("the file is not a tangle export: it does not start with `tangle-export`")]
        NotAnExport => (InvalidInput, "not_an_export"),
        #[error("the export file has format version {version}, but this program supports version {supported}; upgrade it")]
        UnsupportedVersion { version: u8, supported: u8 } => (InvalidInput, "unsupported_export_version"),
        #[error("the export file is truncated at byte {offset}; copy or export it again")]
        Truncated { offset: u64 } => (InvalidInput, "truncated_export"),
        #[error("the export file is damaged at byte {offset}: {detail}; copy or export it again")]
        Damaged { offset: u64, detail: String } => (InvalidInput, "damaged_export"),
        #[error("cannot read the export file: {detail}")]
        Unreadable { detail: String } => (InvalidInput, "unreadable_export"),
        #[error("cannot write the export file: {detail}")]
        Unwritable { detail: String } => (InvalidInput, "unwritable_export"),
        #[error("{post_count} posts lack their ancestors and exceed the limit on held posts; import their ancestors first")]
        TooManyHeldPosts { post_count: u32 } => (TooLarge, "too_many_held_posts"),
    }
}
