//! `tangle download`, and the upload of `tangle post --attach`.

use std::io::{IsTerminal, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::Context as _;
use serde_json::json;
use tangle_api::types::{Attachment, CreatePostRequest, PostDetail};
use tangle_core::AttachmentError;
use tangle_core::limits::{MAX_ATTACHMENT_BYTES, MAX_ATTACHMENTS};

use super::archive::download;
use crate::context::Context;
use crate::error::{WithHint, create_error};
use crate::output::escape_line;
use crate::output::format::{format_bytes, format_count};
use crate::output::write_bytes;
use crate::session::{Session, encode_component, run_synced};

/// Save the files of a post
///
/// An interrupted download continues where it stopped when you repeat the command.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tangle download k3f9x\n  tangle download k3f9x 2 --output receipt.pdf")]
pub struct Args {
    /// The post's ID prefix, as `tangle log` shows it
    post: String,
    /// The file's number, as `tangle log` shows it [default: all files]
    number: Option<usize>,
    /// An existing directory, or for one file its new path, or `-` for stdout
    #[arg(long, value_name = "PATH", default_value = ".")]
    output: PathBuf,
    /// Replace files that exist
    #[arg(long)]
    force: bool,
}

pub async fn run(args: Args, context: &Context) -> anyhow::Result<()> {
    let is_stdout = args.output == Path::new("-");
    if is_stdout && (context.output.is_json || std::io::stdout().is_terminal()) {
        return Err(create_error("a file is binary data", "name a path, or redirect stdout and leave out --json"));
    }
    let save_files = async |session: &Session| {
        let post = session.client.get::<PostDetail>(&format!("/v1/posts/{}", encode_component(&args.post))).await?.post;
        let mut saved_files = Vec::new();
        for (index, path) in select_files(&args, &post.attachments)? {
            let route = format!("/v1/posts/{}/attachments/{index}", post.id);
            if is_stdout {
                download(session, &route, write_bytes).await?;
            } else {
                saved_files.push((save_file(session, &route, &path).await?, path.to_string_lossy().into_owned()));
            }
        }
        Ok(saved_files)
    };
    let saved_files = run_synced(context, save_files).await?;
    if is_stdout {
        return Ok(());
    }
    let files =
        Vec::from_iter(saved_files.iter().map(|(byte_count, path)| json!({ "file": path, "byte_count": byte_count })));
    context.output.print_result(&json!({ "files": files }), || {
        let lines = saved_files
            .iter()
            .map(|(byte_count, path)| format!("Wrote {} to {}.", format_bytes(*byte_count), escape_line(path)));
        Vec::from_iter(lines).join("\n")
    })
}

/// Returns the index and the destination of each attachment that `args` names.
fn select_files(args: &Args, attachments: &[Attachment]) -> anyhow::Result<Vec<(usize, PathBuf)>> {
    let mut files: Vec<(usize, PathBuf)> = Vec::new();
    for (index, attachment) in
        attachments.iter().enumerate().filter(|(index, _)| args.number.is_none_or(|number| number == index + 1))
    {
        // No author may choose the name of a hidden file, such as a shell's profile, or one that reads as an option.
        let prefix = if attachment.name.starts_with(['.', '-']) { "_" } else { "" };
        let mut path = if args.output.is_dir() {
            args.output.join(format!("{prefix}{}", attachment.name))
        } else {
            args.output.clone()
        };
        if !files.is_empty() && path == args.output {
            return Err(create_error("the post has several files", "give a file's number, or a directory as --output"));
        }
        while files.iter().any(|(_, other)| *other == path) {
            path.set_file_name(format!("{}-{}", index + 1, path.file_name().unwrap_or_default().display()));
        }
        if !args.force && path.symlink_metadata().is_ok() {
            return Err(create_error(format!("{} exists", path.display()), "choose another --output, or pass --force"));
        }
        files.push((index, path));
    }
    if files.is_empty() {
        let count = format_count(attachments.len() as u64, "file");
        return Err(create_error(
            format!("the post shows {count}"),
            "`tangle log` shows the files of each post, with their numbers",
        ));
    }
    Ok(files)
}

/// The file gets its name only when it is complete and on disk.
async fn save_file(session: &Session, route: &str, path: &Path) -> anyhow::Result<u64> {
    let write_context = || format!("cannot write {}", path.display());
    let mut file = tangle_device::create_export_file(path).with_context(write_context)?;
    let byte_count = download(session, route, |chunk| file.write_all(chunk).with_context(write_context)).await?;
    file.commit().with_context(write_context).map(|()| byte_count)
}

/// Returns the media type and the body of the form that posts `request` with the files at `paths`.
pub fn encode_upload(request: &CreatePostRequest, paths: &[PathBuf]) -> anyhow::Result<(String, Vec<u8>)> {
    let (boundary, mut form, mut remaining_bytes) =
        (format!("{:032x}", rand::random::<u128>()), Vec::new(), MAX_ATTACHMENT_BYTES);
    let field_start = format!("--{boundary}\r\nContent-Disposition: form-data; name=");
    for (name, value) in [("text", &request.text)].into_iter().chain(request.reply_to.iter().map(|id| ("reply_to", id)))
    {
        write!(form, "{field_start}\"{name}\"\r\n\r\n{value}\r\n")?;
    }
    for path in paths {
        let is_special = |character: char| character.is_control() || ['"', '\\'].contains(&character);
        let name = path.file_name().unwrap_or_default().to_string_lossy().replace(is_special, "_");
        write!(form, "{field_start}\"file\"; filename=\"{name}\"\r\nContent-Type: {}\r\n\r\n", guess_media_type(path))?;
        let read_file =
            std::fs::File::open(path).and_then(|file| file.take(remaining_bytes as u64 + 1).read_to_end(&mut form));
        let byte_count = read_file.with_context(|| format!("cannot read {}", path.display()))?;
        let difference = remaining_bytes.checked_sub(byte_count).filter(|_| paths.len() <= MAX_ATTACHMENTS);
        remaining_bytes = difference.context(AttachmentError::TooLarge).with_hint("attach fewer or smaller files")?;
        write!(form, "\r\n")?;
    }
    write!(form, "--{boundary}--\r\n")?;
    Ok((format!("multipart/form-data; boundary={boundary}"), form))
}

fn guess_media_type(path: &Path) -> &'static str {
    match path.extension().unwrap_or_default().to_ascii_lowercase().as_encoded_bytes() {
        b"jpg" | b"jpeg" => "image/jpeg",
        b"png" => "image/png",
        b"gif" => "image/gif",
        b"webp" => "image/webp",
        b"pdf" => "application/pdf",
        _ => "application/octet-stream",
    }
}
