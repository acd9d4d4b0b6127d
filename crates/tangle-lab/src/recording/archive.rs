//! Signed posts go in and out of a device as archives.

use anyhow::Result;
use rand::Rng;
use tangle_core::{Header, Kind, Post, SecretKey, sign_post};
use tangle_device::{ExportReader, ExportWriter};

use super::{RecordingClient, get_unix_time_us};
use crate::check::record::{Operation, abbreviate_id};

impl RecordingClient {
    fn download_posts(&mut self, feed: &str) -> Result<Vec<Post>> {
        let archive = self.call(|api| api.get_bytes(&format!("/v1/export?feed={feed}")))?;
        let (mut reader, mut posts) = (ExportReader::new(archive.as_slice())?, Vec::new());
        while let Some((tangle, chunk)) = reader.read_chunk()? {
            if tangle.to_string() == feed {
                posts.extend(chunk);
            }
        }
        self.recorder.record_signed_posts(&self.name, feed, &posts);
        Ok(posts)
    }

    pub fn export_feed(&mut self, feed: &str) -> Result<()> {
        let start_us = get_unix_time_us();
        let ids = self.download_posts(feed)?.iter().map(|post| abbreviate_id(post.id())).collect();
        self.record(start_us, Operation::Export { feed: feed.to_owned(), ids });
        Ok(())
    }

    /// Imports the newest content post of `peer` without its ancestors, so that a device that lags must hold it.
    /// With `is_forged`, it imports instead a child of that post that an unauthorized key signs in the author's name.
    pub fn import_newest_post(
        &mut self,
        peer: &mut Self,
        feed: &str,
        is_forged: bool,
        rng: &mut impl Rng,
    ) -> Result<()> {
        let posts = peer.download_posts(feed)?;
        let Some(mut post) = posts.into_iter().rfind(|post| *post.kind() == Kind::Content) else { return Ok(()) };
        if is_forged {
            let key = SecretKey::from_bytes(rng.random());
            let header = Header { key: key.public_key(), parents: vec![post.id()], ..post.header().clone() };
            post = sign_post(header, post.body().clone(), &key)?.into_post();
            self.recorder.record_signed_posts(&self.name, feed, std::slice::from_ref(&post));
        }
        let mut writer = ExportWriter::new(Vec::new())?;
        writer.write_chunk(&post.tangle(), std::slice::from_ref(&post))?;
        let (archive, _) = writer.finish()?;
        self.call(|api| api.send_request("POST", "/v1/import", &[], &archive)?.into_json::<serde_json::Value>())?;
        self.read_post_state(feed, &abbreviate_id(post.id()))
    }
}
