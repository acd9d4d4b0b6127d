//! Where one tangle's records are in the file `copies`. A post without parts takes 24 bytes.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use tangle_core::PostId;

use super::plan::Item;

/// Nobody can find an ID with the same prefix as one of a billion others.
const PREFIX_BYTES: usize = 12;
/// The first bits of a prefix select one of this many sorted vectors, so an insertion moves few entries.
const BUCKET_BITS: u32 = 10;

type Prefix = [u8; PREFIX_BYTES];

fn get_prefix(post: PostId) -> Prefix {
    post.0.as_chunks().0[0]
}

fn pad_prefix(prefix: Prefix, byte: u8) -> PostId {
    PostId(std::array::from_fn(|index| prefix.get(index).copied().unwrap_or(byte)))
}

fn get_bucket_number(prefix: Prefix) -> u16 {
    u16::from_be_bytes([prefix[0], prefix[1]]) >> (u16::BITS - BUCKET_BITS)
}

/// Returns the ID under which the index lists `post`.
pub(crate) fn truncate_id(post: PostId) -> PostId {
    pad_prefix(get_prefix(post), 0)
}

/// Returns the IDs that [`truncate_id`] does not tell from `post`.
pub(crate) fn get_id_range(post: PostId) -> RangeInclusive<PostId> {
    truncate_id(post)..=pad_prefix(get_prefix(post), u8::MAX)
}

/// A header's record, and that of its body if that follows it directly.
#[derive(Clone, Copy)]
struct PackedPost {
    prefix: Prefix,
    header_length: u16,
    /// 0 if it has no such body.
    body_length: u16,
    offset: u64,
}

impl PackedPost {
    fn get_body_offset(&self) -> u64 {
        self.offset + u64::from(self.header_length)
    }

    fn iterate_records(self) -> impl Iterator<Item = (Item, Range<u64>)> {
        let body_range = self.get_body_offset()..self.get_body_offset() + u64::from(self.body_length);
        let records = [(Item::Header, self.offset..body_range.start), (Item::Body, body_range)];
        records.into_iter().filter(|(_, range)| !range.is_empty())
    }
}

#[derive(Default)]
pub(super) struct RecordIndex {
    /// None is empty.
    buckets: BTreeMap<u16, Vec<PackedPost>>,
    other_records: BTreeMap<(Prefix, Item), Range<u64>>,
}

impl RecordIndex {
    pub fn is_empty(&self) -> bool {
        self.buckets.is_empty() && self.other_records.is_empty()
    }

    /// Iterates over the records of `post`, in no particular order.
    pub fn iterate_post_records(&self, post: PostId) -> impl Iterator<Item = (Item, Range<u64>)> {
        let prefix = get_prefix(post);
        let packed = self.buckets.get(&get_bucket_number(prefix)).and_then(|bucket| {
            bucket.binary_search_by_key(&prefix, |packed| packed.prefix).ok().map(|position| bucket[position])
        });
        let others = self.other_records.range((prefix, Item::Header)..=(prefix, Item::Slice(u32::MAX)));
        let others = others.map(|((_, item), range)| (*item, range.clone()));
        packed.into_iter().flat_map(PackedPost::iterate_records).chain(others)
    }

    pub fn find_range(&self, post: PostId, item: Item) -> Option<Range<u64>> {
        let other = self.other_records.get(&(get_prefix(post), item)).cloned();
        other.or_else(|| Some(self.iterate_post_records(post).take(2).find(|(other, _)| *other == item)?.1))
    }

    /// Iterates over all records with their truncated IDs, in no particular order.
    pub fn iterate_records(&self) -> impl Iterator<Item = (PostId, Item, Range<u64>)> {
        let packed = self.buckets.values().flatten().flat_map(|packed| {
            packed.iterate_records().map(|(item, range)| (pad_prefix(packed.prefix, 0), item, range))
        });
        let others = self.other_records.iter();
        packed.chain(others.map(|((prefix, item), range)| (pad_prefix(*prefix, 0), *item, range.clone())))
    }

    /// Returns the range of the record that `range` replaces.
    pub fn insert_record(&mut self, post: PostId, item: Item, range: Range<u64>) -> Option<Range<u64>> {
        let (prefix, previous_range) = (get_prefix(post), self.remove_record(post, item));
        match (item, u16::try_from(range.end - range.start)) {
            (Item::Header, Ok(header_length)) => {
                let bucket = self.buckets.entry(get_bucket_number(prefix)).or_default();
                bucket.reserve_exact(if bucket.len() == bucket.capacity() { 1 + bucket.len() / 8 } else { 0 });
                let position = bucket.partition_point(|packed| packed.prefix < prefix);
                bucket.insert(position, PackedPost { prefix, header_length, body_length: 0, offset: range.start });
            }
            (Item::Body, Ok(body_length))
                if let Some((bucket, position)) = self.find_packed_post(prefix)
                    && bucket[position].get_body_offset() == range.start =>
            {
                bucket[position].body_length = body_length;
            }
            _ => _ = self.other_records.insert((prefix, item), range),
        }
        previous_range
    }

    pub fn remove_record(&mut self, post: PostId, item: Item) -> Option<Range<u64>> {
        let (prefix, range) = (get_prefix(post), self.find_range(post, item)?);
        if self.other_records.remove(&(prefix, item)).is_none() {
            let (bucket, position) = self.find_packed_post(prefix)?;
            if item == Item::Body {
                bucket[position].body_length = 0;
            } else {
                let body = bucket.remove(position).iterate_records().nth(1);
                if bucket.is_empty() {
                    self.buckets.remove(&get_bucket_number(prefix));
                } else if bucket.len() < bucket.capacity() / 2 {
                    bucket.shrink_to_fit();
                }
                self.other_records.extend(body.map(|(item, range)| ((prefix, item), range)));
            }
        }
        Some(range)
    }

    fn find_packed_post(&mut self, prefix: Prefix) -> Option<(&mut Vec<PackedPost>, usize)> {
        let bucket = self.buckets.get_mut(&get_bucket_number(prefix))?;
        bucket.binary_search_by_key(&prefix, |packed| packed.prefix).ok().map(|position| (bucket, position))
    }
}

#[cfg(test)]
mod tests {
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn the_index_behaves_like_a_map_of_records() {
        assert_eq!(size_of::<PackedPost>(), 24);
        let items = [Item::Header, Item::Body, Item::Slice(0)];
        for seed in 0..100 {
            let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
            let (mut index, mut expected, mut end) = (RecordIndex::default(), BTreeMap::new(), 0);
            let posts: [PostId; 6] = std::array::from_fn(|number| {
                PostId(std::array::from_fn(|position| if position < 2 { number as u8 % 2 } else { rng.random() }))
            });
            for _ in 0..200 {
                let (post, item) = (*posts.choose(&mut rng).unwrap(), *items.choose(&mut rng).unwrap());
                let key = (truncate_id(post), item);
                assert!(get_id_range(key.0).contains(&post));
                if rng.random() {
                    let range = end..end + [100, 65_535, 65_536].choose(&mut rng).unwrap();
                    end = range.end;
                    assert_eq!(index.insert_record(post, item, range.clone()), expected.insert(key, range));
                } else {
                    assert_eq!(index.remove_record(post, item), expected.remove(&key), "seed {seed}");
                }
                let actual = index.iterate_records().map(|(post, item, range)| ((post, item), range));
                assert_eq!(BTreeMap::from_iter(actual), expected, "seed {seed}");
                let records = expected.iter().filter(|((other, _), _)| *other == key.0);
                let records = BTreeMap::from_iter(records.map(|((_, item), range)| (*item, range.clone())));
                assert_eq!(BTreeMap::from_iter(index.iterate_post_records(post)), records, "seed {seed}");
                assert_eq!(index.is_empty(), expected.is_empty());
            }
        }
    }
}
