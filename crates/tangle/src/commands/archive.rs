//! `tangle export` and `tangle import`.

use std::io::IsTerminal;
use std::path::{Path, PathBuf};

use anyhow::Context as _;
use axum::body::Body;
use axum::http::{HeaderMap, Method};
use http_body_util::BodyExt;
use serde_json::json;
use tangle_api::types::{EXPORT_REPORT_TRAILER, ImportResponse};
use tangle_device::ExportReport;
use tokio_util::io::ReaderStream;

use super::sync::run_with_progress;
use crate::context::Context;
use crate::error::create_error;
use crate::output::format::{format_bytes, format_count};
use crate::output::{Progress, create_exists_error, write_bytes, write_file};
use crate::session::{Session, encode_component, run_synced};

const EXPORT_EXAMPLES: &str = "\
Examples:
  tangle export all.tangle
  tangle export garden.tangle --feed Garden
  tangle export - | ssh laptop tangle import -";

const READ_BUFFER_BYTES: usize = 256 * 1024;

/// Write feeds to a file that another device can import
///
/// The file has no secret keys, and only members can decrypt a members-only feed's texts. Deleted texts are left out, and
/// so are files that this device has not downloaded. Evicted texts are fetched; if that fails, the file is still written, and the
/// exit code is 1.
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
    if args.file.is_dir() || args.file.as_os_str().as_encoded_bytes().ends_with(b"/") {
        return Err(create_error(format!("{} names a directory", args.file.display()), "name a file"));
    }
    if !is_stdout && !args.force && args.file.exists() {
        return Err(create_exists_error(&args.file));
    }
    let query = args.feed.map(|feed| format!("?feed={}", encode_component(&feed))).unwrap_or_default();
    let path = format!("/v1/export{query}");
    if is_stdout {
        let report = run_synced(context, async |session| download_export(session, &path, write_bytes).await).await?;
        return check_export(&report, context);
    }
    let report = write_file(&args.file, args.force, async |write| {
        run_synced(context, async |session| download_export(session, &path, write).await).await
    })
    .await?;
    let result = json!({
        "file": args.file.to_string_lossy(),
        "byte_count": report.byte_count,
        "unfetched_text_count": report.unfetched_text_count,
        "missing_text_count": report.missing_text_count,
        "absent_attachment_count": report.absent_attachment_count,
    });
    let format_text = || format!("Wrote {} to {}.", format_bytes(report.byte_count), args.file.display());
    context.output.print_result(&result, format_text)?;
    check_export(&report, context)
}

/// Names what the export lacks, and fails if the relays should have some of those texts.
fn check_export(report: &ExportReport, context: &Context) -> anyhow::Result<()> {
    if report.absent_attachment_count > 0 {
        let posts = format_count(report.absent_attachment_count, "post");
        context.output.print_note(&format!("The export lacks the files of {posts}, which are not downloaded."));
    }
    if report.missing_text_count > 0 {
        let texts = format_count(report.missing_text_count, "text");
        context.output.print_note(&format!("The export lacks {texts} that no relay or device has supplied."));
    }
    if report.unfetched_text_count > 0 {
        let texts = format_count(report.unfetched_text_count, "text");
        return Err(create_error(
            format!("the export is written, but lacks {texts} that could not be fetched from the relays"),
            "run `tangle sync`, and export again while the device is online",
        ));
    }
    Ok(())
}

async fn download_export(
    session: &Session,
    path: &str,
    write_chunk: impl FnMut(&[u8]) -> anyhow::Result<()>,
) -> anyhow::Result<ExportReport> {
    let (byte_count, trailers) = download_with_trailers(session, path, write_chunk).await?;
    match trailers.get(EXPORT_REPORT_TRAILER) {
        Some(value) => serde_json::from_slice(value.as_bytes()).context("the export's report is malformed"),
        None => {
            session.output.print_note("The daemon is older than this command, so the export may lack evicted texts.");
            Ok(ExportReport { byte_count, ..ExportReport::default() })
        }
    }
}

pub async fn download(
    session: &Session,
    path: &str,
    write_chunk: impl FnMut(&[u8]) -> anyhow::Result<()>,
) -> anyhow::Result<u64> {
    Ok(download_with_trailers(session, path, write_chunk).await?.0)
}

async fn download_with_trailers(
    session: &Session,
    path: &str,
    mut write_chunk: impl FnMut(&[u8]) -> anyhow::Result<()>,
) -> anyhow::Result<(u64, HeaderMap)> {
    let mut body = session.client.open_stream(Method::GET, path).await?;
    let (mut progress, mut byte_count, mut trailers) = (Progress::new(session.output), 0, HeaderMap::new());
    while let Some(frame) = body.frame().await {
        match frame.context("the transfer was interrupted")?.into_data() {
            Ok(chunk) => {
                write_chunk(&chunk)?;
                byte_count += chunk.len() as u64;
                progress.update(|| format!("{} written", format_bytes(byte_count)));
            }
            Err(frame) => trailers.extend(frame.into_trailers().unwrap_or_default()),
        }
    }
    Ok((byte_count, trailers))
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
