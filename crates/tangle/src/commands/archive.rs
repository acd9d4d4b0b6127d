//! `tangle export` and `tangle import`.

use std::io::{IsTerminal, Write};
use std::path::{Path, PathBuf};

use anyhow::Context as _;
use axum::body::Body;
use axum::http::Method;
use futures_util::StreamExt;
use serde_json::json;
use tangle_api::types::ImportResponse;
use tokio_util::io::ReaderStream;

use super::sync::run_with_progress;
use crate::context::Context;
use crate::error::create_error;
use crate::output::format::{format_bytes, format_count};
use crate::output::{Progress, write_bytes};
use crate::session::{Session, encode_component, run_synced};

const EXPORT_EXAMPLES: &str = "\
Examples:
  tangle export all.tangle
  tangle export garden.tangle --feed Garden
  tangle export - | ssh laptop tangle import -";

const READ_BUFFER_BYTES: usize = 256 * 1024;

/// Write feeds to a file that another device can import
///
/// The file has no secret keys, but whoever has it can read its posts. Deleted posts are left out.
#[derive(clap::Args)]
#[command(after_help = EXPORT_EXAMPLES)]
pub struct ExportArgs {
    /// The file to write, or `-` for stdout
    file: PathBuf,
    /// Export only this feed, by name or ID prefix [default: all followed feeds]
    #[arg(long)]
    feed: Option<String>,
    /// Replace the file if it exists
    #[arg(long)]
    force: bool,
}

/// Take in and follow the feeds of an exported file, with the same checks as for any post
///
/// The daemon, or `tangle sync`, then carries the posts on to the relays.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tangle import garden.tangle")]
pub struct ImportArgs {
    /// The file to read, or `-` for stdin
    file: PathBuf,
}

pub async fn run_export(args: ExportArgs, context: &Context) -> anyhow::Result<()> {
    let is_stdout = args.file == Path::new("-");
    if is_stdout && (context.output.is_json || std::io::stdout().is_terminal()) {
        return Err(create_error("an export is binary data", "name a file, or redirect stdout and leave out --json"));
    }
    if !is_stdout && !args.force && args.file.exists() {
        return Err(create_error(format!("{} exists", args.file.display()), "choose another name, or pass --force"));
    }
    let query = args.feed.map(|feed| format!("?feed={}", encode_component(&feed))).unwrap_or_default();
    let path = format!("/v1/export{query}");
    if is_stdout {
        return run_synced(context, async |session| download(session, &path, write_bytes).await.map(drop)).await;
    }
    // The file gets its name only when it is complete and on disk.
    let write_context = || format!("cannot write {}", args.file.display());
    let mut file = tangle_device::create_export_file(&args.file).with_context(write_context)?;
    let write_chunk = |chunk: &[u8]| file.write_all(chunk).with_context(write_context);
    let byte_count = run_synced(context, async |session| download(session, &path, write_chunk).await).await?;
    file.commit().with_context(write_context)?;
    let result = json!({ "file": args.file.to_string_lossy(), "byte_count": byte_count });
    context.output.print_result(&result, || format!("Wrote {} to {}.", format_bytes(byte_count), args.file.display()))
}

pub async fn download(
    session: &Session,
    path: &str,
    mut write_chunk: impl FnMut(&[u8]) -> anyhow::Result<()>,
) -> anyhow::Result<u64> {
    let mut stream = session.client.open_stream(Method::GET, path).await?.into_data_stream();
    let (mut progress, mut byte_count) = (Progress::new(session.output), 0);
    while let Some(chunk) = stream.next().await {
        let chunk = chunk.context("the transfer was interrupted")?;
        write_chunk(&chunk)?;
        byte_count += chunk.len() as u64;
        progress.update(|| format!("{} written", format_bytes(byte_count)));
    }
    Ok(byte_count)
}

pub async fn run_import(args: ImportArgs, context: &Context) -> anyhow::Result<()> {
    let body = if args.file == Path::new("-") {
        Body::from_stream(ReaderStream::with_capacity(tokio::io::stdin(), READ_BUFFER_BYTES))
    } else {
        anyhow::ensure!(!args.file.is_dir(), "{} is a directory, not an exported file", args.file.display());
        let file =
            tokio::fs::File::open(&args.file).await.with_context(|| format!("cannot read {}", args.file.display()))?;
        Body::from_stream(ReaderStream::with_capacity(file, READ_BUFFER_BYTES))
    };
    let import = async |session: &Session| {
        let report =
            run_with_progress(session, session.client.upload("/v1/import", "application/octet-stream", body)).await?;
        super::warnings::print_phrase_note(session).await.map(|()| report)
    };
    let report: ImportResponse = run_synced(context, import).await?;
    context.output.print_result(&report, || {
        format!(
            "Imported {} into {}: {} already here, {} held, {} refused.",
            format_count(report.accepted_count, "post"),
            format_count(report.feeds.len() as u64, "feed"),
            report.duplicate_count,
            report.held_count,
            report.rejected_count
        )
    })
}
