//! `tangle download`, and the upload of `tangle post --attach`.

use std::fs::{File, Metadata};
use std::io::{IsTerminal, Read, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Context as _;
use serde_json::json;
use tangle_api::types::{Attachment, CreatePostRequest, PostDetail};
use tangle_core::AttachmentError;
use tangle_core::limits::{MAX_ATTACHMENT_BYTES, MAX_ATTACHMENTS};
use tangle_device::error::NetworkError;
use tangle_device::view::AttachmentId;
use tangle_device::{DeviceNode, Error};

use super::archive::download;
use super::sync::LOCAL_IDLE_TIMEOUT;
use crate::context::Context;
use crate::error::{WithHint, create_error};
use crate::output::format::{format_bytes, format_count};
use crate::output::{create_exists_error, escape_line, write_bytes, write_file};
use crate::session::{PeerOptions, Session, encode_component};

const MAX_FILE_NAME_BYTES: usize = 255;
const DISCOVERY_POLL_INTERVAL: Duration = Duration::from_millis(20);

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
    #[command(flatten)]
    peers: PeerOptions,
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
            if !args.peers.no_discovery {
                let id = AttachmentId { feed: post.feed.parse()?, post: post.id.parse()?, index };
                wait_for_discovery(session, id, post.attachments[index].byte_count).await?;
            }
            let route = format!("/v1/posts/{}/attachments/{index}", post.id);
            if is_stdout {
                download(session, &route, write_bytes).await?;
            } else {
                let byte_count = match args.force || path.symlink_metadata().is_err() {
                    true => write_file(&path, args.force, async |write| download(session, &route, write).await).await?,
                    false => compare_file(session, &route, &path).await?,
                };
                saved_files.push((byte_count, path.to_string_lossy().into_owned()));
            }
        }
        Ok(saved_files)
    };
    let saved_files = open_session(context, &args.peers).await?.run_synced(save_files).await?;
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

/// Falls back to a free port if that of `peers.listen` is in use, since a download needs no fixed address.
async fn open_session(context: &Context, peers: &PeerOptions) -> anyhow::Result<Session> {
    let mut options = peers.get_device_options(context);
    match Session::open_with(context, options.clone(), None).await {
        Err(error) if matches!(error.downcast_ref(), Some(Error::Network(NetworkError::Transport { .. }))) => {
            options.listen_address = Some((peers.get_listen_address().ip(), 0).into());
            Session::open_with(context, options, None).await
        }
        result => result,
    }
}

/// Lets a device in this process that has no relay discover a member of the feed, unless it has the file's last byte.
async fn wait_for_discovery(session: &Session, id: AttachmentId, byte_count: u32) -> anyhow::Result<()> {
    let Some(device) = &session.device else { return Ok(()) };
    let needs_source = move |node: &mut DeviceNode, now| {
        let last_offset = byte_count.saturating_sub(1);
        Ok(!node.has_feed_channel(&id.feed) && node.read_attachment(now, id, last_offset)?.is_none())
    };
    let deadline = Instant::now() + LOCAL_IDLE_TIMEOUT;
    // The download itself reports a read error, with its hint.
    while Instant::now() < deadline
        && !session.get_status().await?.is_connected
        && device.call(needs_source).await.unwrap_or(false)
    {
        tokio::time::sleep(DISCOVERY_POLL_INTERVAL).await;
    }
    Ok(())
}

/// Returns the index and the destination of each attachment that `args` names.
fn select_files(args: &Args, attachments: &[Attachment]) -> anyhow::Result<Vec<(usize, PathBuf)>> {
    let mut files: Vec<(usize, PathBuf)> = Vec::new();
    for (index, attachment) in
        attachments.iter().enumerate().filter(|(index, _)| args.number.is_none_or(|number| number == index + 1))
    {
        // No author may choose the name of a hidden file, such as a shell's profile, or one that reads as an option.
        let prefix = if attachment.name.starts_with(['.', '-']) { "_" } else { "" };
        let mut name = format!("{prefix}{}", attachment.name);
        let is_directory = args.output.is_dir();
        if !is_directory && args.output.as_os_str().as_encoded_bytes().ends_with(b"/") {
            return Err(create_error(format!("{} is not a directory", args.output.display()), "create it first"));
        } else if !is_directory && !files.is_empty() {
            return Err(create_error("the post has several files", "give a file's number, or a directory as --output"));
        }
        let path = loop {
            let path = if is_directory { args.output.join(shorten_name(&name)) } else { args.output.clone() };
            if files.iter().all(|(_, other)| *other != path) {
                break path;
            }
            name = format!("{}-{name}", index + 1);
        };
        // A file of the right size may be from an interrupted download, which `compare_file` decides.
        let is_other_file = |file: Metadata| !file.is_file() || file.len() != u64::from(attachment.byte_count);
        if !args.force && path.symlink_metadata().is_ok_and(is_other_file) {
            return Err(create_exists_error(&path));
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

/// Removes characters before the extension until `name` fits a file system.
fn shorten_name(name: &str) -> String {
    let extension_index = name.rfind('.').filter(|index| name.len() - index < MAX_FILE_NAME_BYTES / 2);
    let (stem, extension) = name.split_at(extension_index.unwrap_or(name.len()));
    format!("{}{extension}", &stem[..stem.floor_char_boundary(MAX_FILE_NAME_BYTES - extension.len())])
}

/// Fails unless the file at `path` is the attachment, as after an interrupted download of several files.
async fn compare_file(session: &Session, route: &str, path: &Path) -> anyhow::Result<u64> {
    let mut file = File::open(path).map_err(|_| create_exists_error(path))?;
    let compare_chunk = |chunk: &[u8]| {
        let mut stored_chunk = vec![0; chunk.len()];
        let is_equal = file.read_exact(&mut stored_chunk).is_ok() && stored_chunk == chunk;
        if is_equal { Ok(()) } else { Err(create_exists_error(path)) }
    };
    download(session, route, compare_chunk).await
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
        let read_file = File::open(path).and_then(|file| file.take(remaining_bytes as u64 + 1).read_to_end(&mut form));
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

#[cfg(test)]
mod tests {
    use super::shorten_name;

    #[test]
    fn a_prefixed_name_keeps_its_extension_within_255_bytes() {
        assert_eq!(shorten_name("notes.txt"), "notes.txt");
        assert_eq!(shorten_name(&format!("2-{}.pdf", "文".repeat(84))), format!("2-{}.pdf", "文".repeat(83)));
        assert_eq!(shorten_name(&format!("_.{}", "a".repeat(254))), format!("_.{}", "a".repeat(253)));
    }
}
