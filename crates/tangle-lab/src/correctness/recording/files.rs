//! Posts with a file, whose bytes repeat the post's text, and their deletion and restoration.

use anyhow::Result;
use serde_json::Value;
use tangle_harness::Post;

use super::{RecordingClient, get_unix_time_us};
use crate::correctness::check::record::{Operation, abbreviate_id};

/// With this many, a file has about a megabyte.
const TEXT_REPEAT_COUNT: usize = 40_000;

/// A post that [`RecordingClient::publish_file`] has published.
pub struct FilePost {
    id: String,
    text: String,
}

impl RecordingClient {
    /// Publishes a post with one file, and waits up to `saved_timeout_s` until it is saved.
    pub fn publish_file(&mut self, feed: &str, saved_timeout_s: u64) -> Result<FilePost> {
        let (start_us, feed) = (get_unix_time_us(), feed.to_owned());
        let text = format!("{}-{start_us}", self.name);
        let path = format!("/v1/feeds/{feed}/posts/upload?wait=saved&timeout_s={saved_timeout_s}");
        let field = "--boundary\r\nContent-Disposition: form-data; name=";
        let form = format!(
            "{field}\"text\"\r\n\r\n{text}\r\n{field}\"file\"; filename=\"file\"\r\n\r\n{}\r\n--boundary--\r\n",
            text.repeat(TEXT_REPEAT_COUNT)
        );
        let headers = [("Content-Type", "multipart/form-data; boundary=boundary")];
        self.record(start_us, Operation::PublishRequest { feed: feed.clone(), text: text.clone() });
        let post = self.call(|api| api.send_request("POST", &path, &headers, form.as_bytes())?.into_json::<Post>())?;
        let id = abbreviate_id(&post.id);
        self.record(start_us, Operation::PublishAccepted { feed, text: text.clone(), id: id.clone(), is_saved: true });
        Ok(FilePost { id, text })
    }

    /// Deletes `post` until [`restore_post`](Self::restore_post). No timeline may be recorded in between.
    pub fn delete_temporarily(&mut self, FilePost { id, .. }: &FilePost) -> Result<()> {
        Ok(self.call(|api| api.call::<Value>("DELETE", &format!("/v1/posts/{id}"), Value::Null)).map(drop)?)
    }

    pub fn restore_post(&mut self, FilePost { id, .. }: &FilePost) -> Result<()> {
        Ok(self
            .call(|api| api.call::<Value>("POST", &format!("/v1/posts/{id}/restorations"), Value::Null))
            .map(drop)?)
    }

    pub fn download_file(&mut self, FilePost { id, text }: &FilePost) {
        let start_us = get_unix_time_us();
        let error = match self.call(|api| api.get_bytes(&format!("/v1/posts/{id}/attachments/0"))) {
            Ok(bytes) if bytes == text.repeat(TEXT_REPEAT_COUNT).as_bytes() => None,
            Ok(bytes) => Some(format!("its {} bytes differ from the published ones", bytes.len())),
            Err(error) => Some(error.to_string()),
        };
        self.record(start_us, Operation::Download { id: id.clone(), error });
    }
}
