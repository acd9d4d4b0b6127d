//! The graph, the validity rules and composition. The rules' test vectors run in tangle-lab.

mod access;
mod cascades;
mod compose;
mod conversion;
mod format_2;
mod held;
mod key_proofs;
mod log;
mod paging;
mod properties;
mod random_history;
mod references;
mod reports;
mod sparse;
mod sparse_equivalence;
mod support;
