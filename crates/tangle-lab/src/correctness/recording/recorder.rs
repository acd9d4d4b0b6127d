//! Appends records to a history file.

use std::collections::HashSet;
use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::sync::Mutex;
use std::time::SystemTime;

use anyhow::{Context, Result};
use data_encoding::HEXLOWER;
use tangle_core::{Post, PostId, encode_posts};

use crate::correctness::check::record::{Operation, PostContent, Record, abbreviate_id};

pub fn get_unix_time_us() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_micros() as u64)
}

/// Tells whether the post's body or its key has not arrived.
pub fn is_text_pending(post: &tangle_harness::Post) -> bool {
    post.extra
        .get("pending_edit")
        .or(post.extra.get("state"))
        .is_some_and(|state| state == "missing" || state == "awaiting_key")
}

/// Unbuffered, so that a record survives the death of this process.
pub struct Recorder {
    file: Mutex<File>,
    recorded_contents: Mutex<HashSet<PostContent>>,
    recorded_posts: Mutex<HashSet<(String, PostId)>>,
}

impl Recorder {
    pub fn open(path: &Path) -> Result<Self> {
        let file = File::options().create(true).append(true).open(path);
        let mut file = file.with_context(|| format!("cannot open the history {}", path.display()))?;
        if file.metadata()?.len() > 0 {
            // The previous writer may have been killed within a line.
            file.write_all(b"\n")?;
        }
        Ok(Self { file: Mutex::new(file), recorded_contents: Mutex::default(), recorded_posts: Mutex::default() })
    }

    /// Records an operation that ends now. Panics if the write fails, because a history with gaps proves nothing.
    pub fn record(&self, device: &str, start_us: u64, operation: Operation) {
        let record = Record { start_us, end_us: get_unix_time_us(), device: device.to_owned(), operation };
        let line = serde_json::to_string(&record).expect("a record is serializable") + "\n";
        self.file.lock().unwrap().write_all(line.as_bytes()).expect("cannot write the history");
    }

    /// Records an operation without a duration.
    pub fn record_instant(&self, device: &str, operation: Operation) {
        self.record(device, get_unix_time_us(), operation);
    }

    /// Records the fields of a shown post, unless the history has them or its text is pending. Returns its abbreviated ID.
    pub fn record_content(&self, device: &str, post: tangle_harness::Post) -> String {
        if is_text_pending(&post) {
            return abbreviate_id(&post.id);
        }
        let (id, text) = (abbreviate_id(&post.id), post.text.unwrap_or_default());
        let content = PostContent { id: id.clone(), feed: post.feed, identity: post.identity, key: post.key, text };
        if self.recorded_contents.lock().unwrap().insert(content.clone()) {
            self.record_instant(device, Operation::PostContent(content));
        }
        id
    }

    /// Records those of `posts` that the history does not have for `feed`.
    pub(super) fn record_signed_posts(&self, device: &str, feed: &str, posts: &[Post]) {
        let mut recorded = self.recorded_posts.lock().unwrap();
        let posts: Vec<_> =
            posts.iter().filter(|post| recorded.insert((feed.to_owned(), post.id()))).cloned().collect();
        if !posts.is_empty() {
            let stream = HEXLOWER.encode(&encode_posts(&posts));
            self.record_instant(device, Operation::SignedPosts { feed: feed.to_owned(), stream });
        }
    }
}
