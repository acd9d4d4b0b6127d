//! `tangle cluster` and `tangle demo`.
