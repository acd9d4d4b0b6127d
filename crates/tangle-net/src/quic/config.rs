//! The QUIC parameters, and the address validation tokens that outlive a connection.

use std::sync::Arc;

use quinn_proto::{
    BloomTokenLog, ClientConfig, EndpointConfig, RandomConnectionIdGenerator, ServerConfig, TokenMemoryCache,
    TransportConfig,
};

use super::congestion::{CongestionWindow, INITIAL_ROUND_TRIP};
use super::handshake::ParameterExchangeConfig;
use crate::limits::{
    ADDRESS_TOKEN_LIFETIME, ADDRESS_TOKEN_LOG_BYTES, MAX_STORED_TICKETS, QUIC_CLIENT_WINDOW_BYTES,
    QUIC_SERVER_WINDOW_BYTES,
};

/// The packets are those of QUIC version 1, but without TLS.
const VERSION: u32 = u32::from_be_bytes(*b"TNGL");
/// A sender that is not on the path cannot guess this many random bytes, and so cannot disturb a connection.
const CONNECTION_ID_BYTES: usize = 8;
const TOKEN_LOG_HASH_COUNT: u32 = 4;

#[derive(Clone)]
pub(crate) struct QuicConfig {
    pub(super) endpoint: Arc<EndpointConfig>,
    pub(super) server: Arc<ServerConfig>,
    pub(super) client: ClientConfig,
}

impl QuicConfig {
    /// With `has_many_clients`, the store of tokens has room for concurrent connections to one server.
    pub fn new(has_many_clients: bool) -> Self {
        let mut endpoint = EndpointConfig::default();
        endpoint.supported_versions(vec![VERSION]);
        endpoint.cid_generator(|| Box::new(RandomConnectionIdGenerator::new(CONNECTION_ID_BYTES)));

        let mut server = ServerConfig::with_crypto(Arc::new(ParameterExchangeConfig));
        server.migration(false).transport_config(create_transport_config(1, QUIC_SERVER_WINDOW_BYTES));
        let token_log = BloomTokenLog::new(ADDRESS_TOKEN_LOG_BYTES, TOKEN_LOG_HASH_COUNT);
        server.validation_token.lifetime(ADDRESS_TOKEN_LIFETIME).log(Arc::new(token_log));

        let mut client = ClientConfig::new(Arc::new(ParameterExchangeConfig));
        client.version(VERSION).transport_config(create_transport_config(0, QUIC_CLIENT_WINDOW_BYTES));
        if has_many_clients {
            client.token_store(Arc::new(TokenMemoryCache::new(MAX_STORED_TICKETS as u32, MAX_STORED_TICKETS)));
        }
        Self { endpoint: Arc::new(endpoint), server: Arc::new(server), client }
    }
}

fn create_transport_config(peer_stream_count: u8, window_bytes: u32) -> Arc<TransportConfig> {
    let mut config = TransportConfig::default();
    config
        .max_concurrent_bidi_streams(peer_stream_count.into())
        .max_concurrent_uni_streams(0_u8.into())
        .datagram_receive_buffer_size(None)
        .stream_receive_window(window_bytes.into())
        .receive_window(window_bytes.into())
        // The connection's own deadlines and heartbeats apply.
        .max_idle_timeout(None)
        .mtu_discovery_config(None)
        .initial_rtt(INITIAL_ROUND_TRIP)
        .congestion_controller_factory(Arc::new(CongestionWindow::default()));
    Arc::new(config)
}
