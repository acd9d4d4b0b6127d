//! Signed posts go in and out of a device as archives.

use anyhow::{Result, ensure};
use tangle_core::{Header, Kind, Post, SecretKey, sign_post};
use tangle_device::{ExportReader, ExportWriter};
use tangle_harness::ApiClient;

use super::{RecordingClient, get_unix_time_us};
use crate::correctness::check::record::{Operation, abbreviate_id};

pub enum Forgery {
    /// A child of the post that this key signs, with the proofs of its own newest post, or else of the parent.
    Child(Box<SecretKey>),
    /// The post with another text and its old signature.
    ChangedBody,
}

#[derive(Clone, Copy, Debug)]
pub enum ArchiveDamage {
    FlippedBit { offset: usize },
    Truncation { length: usize },
}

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

    /// Imports the newest content post of `peer` without its ancestors, so that a device that lags must hold it. With
    /// a `forgery`, it imports a post that is derived from that one instead.
    pub fn import_newest_post(&mut self, peer: &mut Self, feed: &str, forgery: Option<Forgery>) -> Result<()> {
        let posts = peer.download_posts(feed)?;
        let mut content = posts.iter().rev().filter(|post| *post.kind() == Kind::Content);
        let Some(newest) = content.clone().next() else { return Ok(()) };
        let post = match forgery {
            None => newest.clone(),
            Some(Forgery::Child(key)) => {
                let template = content.find(|post| post.header().key == key.public_key()).unwrap_or(newest);
                let header = Header { key: key.public_key(), parents: vec![newest.id()], ..template.header().clone() };
                let post = sign_post(header, template.body().bytes_or_empty().clone(), &key)?.into_post();
                self.recorder.record_signed_posts(&self.name, feed, std::slice::from_ref(&post));
                post
            }
            Some(Forgery::ChangedBody) => {
                let body = [newest.body().bytes_or_empty(), &b"!"[..]].concat();
                Post::new(newest.header().clone(), body, newest.signature())?
            }
        };
        let mut writer = ExportWriter::new(Vec::new())?;
        writer.write_chunk(&post.tangle(), std::slice::from_ref(&post))?;
        let (archive, id) = (writer.finish()?.0, abbreviate_id(post.id()));
        self.record_instant(Operation::ImportRequest { id: id.clone() });
        let response = self.call(|api| api.send_request("POST", "/v1/import", &[], &archive))?;
        // A 400 refuses the post, which then must be unknown or invalid.
        ensure!(matches!(response.status, 200 | 400), "the import failed: {response:?}");
        self.read_post_state(feed, &id)
    }

    /// Imports a damaged copy of `archive`. Nothing else may change this device's feeds meanwhile.
    pub fn import_damaged_archive(&mut self, archive: &[u8], damage: ArchiveDamage) -> Result<()> {
        let (start_us, mut archive) = (get_unix_time_us(), archive.to_vec());
        match damage {
            ArchiveDamage::FlippedBit { offset } => archive[offset] ^= 1,
            ArchiveDamage::Truncation { length } => archive.truncate(length),
        }
        let list_states = |api: &ApiClient| {
            let feeds = api.list_feeds()?.into_iter().map(|entry| api.get_feed(&entry.id));
            feeds.map(|feed| feed.map(|feed| (feed.id, feed.digest, feed.held_count))).collect()
        };
        let before = self.call(list_states)?;
        let status = self.call(|api| api.send_request("POST", "/v1/import", &[], &archive))?.status;
        let (damage, states) = (format!("{damage:?}"), [before, self.call(list_states)?]);
        self.record(start_us, Operation::DamagedImport { damage, status, states });
        Ok(())
    }
}
