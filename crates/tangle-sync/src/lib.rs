//! Wire messages and the sync state machine, without sockets or a clock.
