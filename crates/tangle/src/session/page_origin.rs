//! `page-origin.json`, which keeps the web page's address and its renewal key across restarts. A browser stores the
//! page's drafts under that address.

use std::net::SocketAddr;
use std::path::Path;

use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;

const FILE_NAME: &str = "page-origin.json";

#[derive(Serialize, Deserialize)]
struct PageOrigin {
    address: SocketAddr,
    renewal_key: [u8; 32],
}

/// Listens on `address`, and for port 0 prefers the previous port. Returns the renewal key, which is new unless the
/// bound address is the previous one.
pub async fn bind_listener(directory: &Path, address: SocketAddr) -> std::io::Result<(TcpListener, [u8; 32])> {
    let path = directory.join(FILE_NAME);
    let previous = std::fs::read(&path).ok().and_then(|bytes| serde_json::from_slice::<PageOrigin>(&bytes).ok());
    if let Some(previous) = previous
        && (previous.address == address || (address.port() == 0 && previous.address.ip() == address.ip()))
        && let Ok(listener) = TcpListener::bind(previous.address).await
    {
        return Ok((listener, previous.renewal_key));
    }
    let listener = TcpListener::bind(address).await?;
    let origin = PageOrigin { address: listener.local_addr()?, renewal_key: rand::random() };
    if let Err(error) =
        tangle_store::write_secret_file(&path, format!("{}\n", serde_json::to_string(&origin)?).as_bytes())
    {
        tracing::warn!(%error, "cannot record the API's address; an open page will not outlast a restart");
    }
    Ok((listener, origin.renewal_key))
}
