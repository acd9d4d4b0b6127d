//! Tests of the post format, its signatures and the stream codec.

mod bodies;
mod codec;
mod rosters;
mod samples;
mod shape;
mod vectors;
mod verification;
