//! Reads one tangle's records back into a graph or into posts.

use std::collections::BTreeMap;
use std::io;

use tangle_core::{Graph, Post, PostId, Rejection, StoredContent, TangleId, VerifiedPost, decode_posts};

use crate::disk::Disk;
use crate::entry::{ContentEntry, ContentFields, Entry, EntryDecoder, IndexResolver, decode_control_post};
use crate::log::index::{Extent, IndexedTangle};
use crate::log::record::{ReadMode, Record, RecordKind, RecordReader, TangleNumber};

#[derive(Clone, Copy)]
pub(crate) struct TangleReader<'a> {
    pub disk: &'a dyn Disk,
    pub id: TangleId,
    pub number: TangleNumber,
    pub indexed: &'a IndexedTangle,
}

#[derive(Default)]
pub(crate) struct StoredHeld {
    pub posts: Vec<VerifiedPost>,
    pub rejections: Vec<(PostId, Rejection)>,
    pub is_damaged: bool,
}

impl<'a> TangleReader<'a> {
    /// Yields each extent with its record, or with `None` if the record's head is damaged.
    pub fn read_extents(
        self,
        extents: &'a [Extent],
        mode: ReadMode,
    ) -> impl Iterator<Item = io::Result<(&'a Extent, Option<Record>)>> {
        let records = RecordReader::new(self.disk, extents.iter().map(|extent| extent.location), mode);
        extents.iter().zip(records).map(move |(extent, record)| {
            Ok((extent, record?.filter(|record| record.kind == extent.get_record_kind(self.number))))
        })
    }

    /// Rebuilds the graph from metadata alone. After damage it is shorter than the indexed log.
    pub fn restore_graph(self) -> io::Result<Graph> {
        let mut graph = Graph::new(self.id);
        for result in self.read_extents(&self.indexed.extents, ReadMode::Metadata) {
            let (extent, record) = result?;
            let record = record.filter(|_| extent.first_index == graph.len());
            if record.and_then(|record| restore_entries(&mut graph, extent, &record)).is_none() {
                break;
            }
        }
        Ok(graph)
    }

    /// Calls `visit` with the ID of each entry, from metadata alone. Returns false if a record is damaged.
    pub fn scan_ids(self, mut visit: impl FnMut(PostId)) -> io::Result<bool> {
        for result in self.read_extents(&self.indexed.extents, ReadMode::Metadata) {
            let (extent, Some(record)) = result? else { return Ok(false) };
            let mut decoder = EntryDecoder::new(&record.metadata);
            for index in extent.first_index..extent.get_end() {
                let id = decoder.decode_entry(index).and_then(|entry| match entry {
                    Entry::Control(encoded) => decode_control_post(encoded).as_ref().map(Post::id),
                    Entry::Content(entry) => Some(entry.fields.id),
                });
                let Some(id) = id else { return Ok(false) };
                visit(id);
            }
        }
        Ok(true)
    }

    pub fn read_held(self) -> io::Result<StoredHeld> {
        let mut held = StoredHeld::default();
        for record in RecordReader::new(self.disk, self.indexed.held_records.iter().copied(), ReadMode::Whole) {
            let record = record?.filter(|record| record.kind == RecordKind::Held { tangle: self.number });
            let decoded = record.and_then(|record| {
                let rejections: Vec<_> = postcard::from_bytes(&record.metadata).ok()?;
                Some((rejections, decode_posts(record.get_payload()?.clone()).ok()?))
            });
            held.is_damaged |= decoded.is_none();
            let (rejections, posts) = decoded.unwrap_or_default();
            held.rejections.extend(rejections);
            held.posts.extend(posts.into_iter().map(VerifiedPost::from_trusted_storage));
        }
        Ok(held)
    }

    /// Calls `visit` with each extent and those of its posts that can be rebuilt, continuing past damage.
    /// A loaded graph supplies the IDs that damaged records lost.
    pub fn scan_posts(self, graph: Option<&Graph>, mut visit: impl FnMut(&Extent, Vec<Post>)) -> io::Result<()> {
        let mut resolver = ScanResolver { graph, ids: Vec::new(), control_posts: BTreeMap::new() };
        for result in self.read_extents(&self.indexed.extents, ReadMode::Whole) {
            let (extent, record) = result?;
            resolver.ids.resize(extent.first_index as usize, None);
            let mut posts = Vec::new();
            if let Some(record) = record {
                let (mut decoder, payload) = (EntryDecoder::new(&record.metadata), record.get_payload());
                for index in extent.first_index..extent.get_end() {
                    let Some(entry) = decoder.decode_entry(index) else { break };
                    let post = entry.build_post(self.id, payload, &resolver);
                    resolver.ids.push(match &entry {
                        Entry::Content(entry) => Some(entry.fields.id),
                        Entry::Control(_) => post.as_ref().map(Post::id),
                    });
                    resolver
                        .control_posts
                        .extend(post.clone().filter(|post| post.kind().is_control()).map(|post| (index, post)));
                    posts.extend(post);
                }
            }
            visit(extent, posts);
        }
        Ok(())
    }
}

fn restore_entries(graph: &mut Graph, extent: &Extent, record: &Record) -> Option<()> {
    let mut decoder = EntryDecoder::new(&record.metadata);
    for index in extent.first_index..extent.get_end() {
        match decoder.decode_entry(index)? {
            Entry::Control(encoded) => {
                graph.restore_control(VerifiedPost::from_trusted_storage(decode_control_post(encoded)?)).ok()?;
            }
            Entry::Content(ContentEntry { fields, is_merge, parents, links, .. }) => {
                let ContentFields { id, timestamp, key_proof, role_proof, .. } = fields;
                graph
                    .restore_content(StoredContent { id, is_merge, timestamp, parents, links, key_proof, role_proof })
                    .ok()?;
            }
        }
    }
    Some(())
}

struct ScanResolver<'a> {
    graph: Option<&'a Graph>,
    ids: Vec<Option<PostId>>,
    control_posts: BTreeMap<u32, Post>,
}

impl IndexResolver for ScanResolver<'_> {
    fn resolve_id(&self, index: u32) -> Option<PostId> {
        self.ids.get(index as usize)?.or_else(|| self.graph?.resolve_id(index))
    }

    fn resolve_control_post(&self, index: u32) -> Option<&Post> {
        self.control_posts.get(&index).or_else(|| self.graph?.resolve_control_post(index))
    }
}
