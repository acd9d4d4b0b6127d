//! Syncs a document of 200-byte entries over loopback into a second process, and prints that process's CPU time.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use iroh::Endpoint;
use iroh::endpoint::presets;
use iroh::protocol::Router;
use iroh_blobs::BlobsProtocol;
use iroh_blobs::store::fs::FsStore;
use iroh_docs::api::protocol::{AddrInfoOptions, ShareMode};
use iroh_docs::engine::LiveEvent;
use iroh_docs::protocol::Docs;
use iroh_gossip::net::Gossip;
use n0_future::StreamExt;
use rustix::time::{ClockId, clock_gettime};

const POST_COUNT: usize = 20_000;
const AUTHOR_COUNT: usize = 200;

#[tokio::main]
async fn main() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let (router, docs) = start_node(directory.path()).await?;
    match std::env::args().nth(1) {
        None => serve_document(&docs).await?,
        Some(ticket) => receive_document(&docs, &ticket).await?,
    }
    Ok(router.shutdown().await?)
}

/// Starts a node on loopback, with no relay and no address lookup.
async fn start_node(directory: &Path) -> Result<(Router, Docs)> {
    let endpoint = Endpoint::builder(presets::Minimal).clear_ip_transports().bind_addr("127.0.0.1:0")?.bind().await?;
    let blobs = FsStore::load(directory.join("blobs")).await?;
    let gossip = Gossip::builder().spawn(endpoint.clone());
    let docs = Docs::persistent(directory.into()).spawn(endpoint.clone(), (*blobs).clone(), gossip.clone()).await?;
    let router = Router::builder(endpoint)
        .accept(iroh_blobs::ALPN, BlobsProtocol::new(&blobs, None))
        .accept(iroh_gossip::ALPN, gossip)
        .accept(iroh_docs::ALPN, docs.clone())
        .spawn();
    Ok((router, docs))
}

async fn serve_document(docs: &Docs) -> Result<()> {
    let document = docs.create().await?;
    for author_index in 0..AUTHOR_COUNT {
        let author = docs.author_create().await?;
        for index in 0..POST_COUNT / AUTHOR_COUNT {
            let body: Vec<u8> = (0..200).map(|_| rand::random()).collect();
            document.set_bytes(author, format!("{author_index:04}/{index:04}"), body).await?;
        }
    }
    let ticket = document.share(ShareMode::Read, AddrInfoOptions::Addresses).await?;
    let status = tokio::process::Command::new(std::env::current_exe()?).arg(ticket.to_string()).status().await?;
    ensure!(status.success(), "the receiving process failed: {status}");
    Ok(())
}

async fn receive_document(docs: &Docs, ticket: &str) -> Result<()> {
    let (start, start_cpu_time) = (Instant::now(), get_cpu_time()?);
    let (_document, mut events) = docs.import_and_subscribe(ticket.parse()?).await?;
    let (mut entry_count, mut body_count) = (0, 0);
    while entry_count < POST_COUNT || body_count < POST_COUNT {
        let event = tokio::time::timeout(Duration::from_secs(60), events.next()).await?;
        match event.context("the event stream ended")?? {
            LiveEvent::InsertRemote { .. } => entry_count += 1,
            LiveEvent::ContentReady { .. } => body_count += 1,
            _ => {}
        }
    }
    let cpu_us_per_post = (get_cpu_time()? - start_cpu_time).as_secs_f64() * 1e6 / POST_COUNT as f64;
    let posts_per_s = POST_COUNT as f64 / start.elapsed().as_secs_f64();
    println!(
        r#"{{"peer":"iroh-docs","post_count":{POST_COUNT},"cpu_us_per_post":{cpu_us_per_post:.1},"posts_per_s":{posts_per_s:.0}}}"#
    );
    Ok(())
}

fn get_cpu_time() -> Result<Duration> {
    Ok(clock_gettime(ClockId::ProcessCPUTime).try_into()?)
}
