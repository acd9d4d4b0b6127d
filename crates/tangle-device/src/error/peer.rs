define_error! {
    /// A failure to sync or pair with another device.
    pub enum PeerError {
        #[error("the peer ticket is this device's own; use that of the other device")]
        OwnTicket => (InvalidInput, "own_peer_ticket"),
        #[error("the peer ticket has no addresses")]
        NoAddresses => (InvalidInput, "no_peer_addresses"),
        #[error("cannot connect to the peer at {address}: {detail}; check that it runs, and get a new ticket from its status")]
        Unreachable { address: String, detail: String } => (Unavailable, "peer_unreachable"),
        #[error("the inviting device did not answer{detail}; check that it is running and online, and try again")]
        NoAnswer { detail: String } => (TimedOut, "inviter_silent"),
        #[error("{detail}")]
        PairingRefused { detail: String } => (Conflict, "pairing_refused"),
        #[error("the pairing did not yield a usable key: {detail}")]
        UnusableKey { detail: String } => (Forbidden, "unusable_paired_key"),
        #[error("the sync ended early: {detail}; what was transferred is kept, so try again")]
        Interrupted { detail: String } => (Unavailable, "sync_interrupted"),
    }
}
