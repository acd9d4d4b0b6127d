use tangle_core::PublicKey;

define_error! {
    /// A failure to use a ticket, a socket or a relay network.
    pub enum NetworkError {
        #[error("{detail}")]
        InvalidTicket { detail: String } => (InvalidInput, "invalid_ticket"),
        #[error("{detail}")]
        Transport { detail: String } => (Unavailable, "transport_failed"),
        #[error("the network ticket has no relay addresses")]
        NoRelayAddresses => (InvalidInput, "no_relay_addresses"),
        #[error(
            "the ticket is for the network of operator {ticket_operator}, but this device uses that of operator \
             {device_operator}; use another data directory for a second network"
        )]
        OtherNetwork { ticket_operator: PublicKey, device_operator: PublicKey } => (Conflict, "other_network"),
        #[error("{detail}")]
        InvalidRoster { detail: String } => (InvalidInput, "invalid_roster"),
    }
}
