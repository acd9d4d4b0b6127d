//! Slices of parts. The input is a clear body, which names a root, and then slices.

use std::sync::LazyLock;

use bytes::Bytes;
use tangle_core::{ClearBody, ExtraParts, PartSlice, PostId, PostParts};

use crate::{join_parts, split_parts};

static HONEST_PARTS: LazyLock<[PostParts; 3]> = LazyLock::new(|| {
    let create_part = |index: u8| Bytes::from(vec![index; 3]);
    let addressed =
        ExtraParts::Addressed((0..100).map(|index| (PostId([index; 32]), vec![index; 20].into())).collect());
    [ExtraParts::None, addressed, ExtraParts::OnDemand((0..5).map(create_part).collect())]
        .map(|extra| PostParts::build(create_part(9), extra).unwrap())
});

/// Under an honest root, only slices with the honest parts may verify.
pub fn check_slices(input: &[u8]) -> bool {
    let mut fields = split_parts(input);
    let Some(root) = fields.next().and_then(|body| ClearBody::decode(body)?.parts) else { return false };
    root.get_max_total_bytes();
    root.list_required_slices(Some(&PostId([1; 32])));
    let honest = HONEST_PARTS.iter().find(|parts| parts.root == root);
    let check_slice = |slice: &PartSlice| {
        let indexes = slice.id().get_first_index()..;
        for (index, part) in indexes.map_while(|index| Some((index, slice.get_part(index)?))) {
            let smallest = slice.extract_slice(root.get_smallest_slice(index)).unwrap();
            assert_eq!(
                root.verify_slice(smallest.encoded().clone()).and_then(|slice| slice.get_part(index)).as_ref(),
                Some(&part)
            );
            honest
                .inspect(|honest| assert_eq!(honest.slices.iter().find_map(|slice| slice.get_part(index)), Some(part)));
        }
    };
    fields.all(|encoded| root.verify_slice(Bytes::copy_from_slice(encoded)).inspect(check_slice).is_some())
}

pub fn list_seeds() -> Vec<Vec<u8>> {
    let mut seeds = Vec::new();
    for PostParts { root, slices } in &*HONEST_PARTS {
        let body = ClearBody { body_type: 1, target: None, parts: Some(*root), data: &[] }.encode();
        for slice in slices {
            let smallest = slice.extract_slice(root.get_smallest_slice(slice.id().get_first_index())).unwrap();
            seeds.push(join_parts([&body, slice.encoded(), smallest.encoded()].map(|bytes| bytes.to_vec())));
        }
    }
    seeds
}
