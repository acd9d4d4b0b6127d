//! Detached bodies, clear bodies and parts.

use bytes::Bytes;
use tangle_core::limits::*;
use tangle_core::*;

use super::samples::{create_history, create_id};

fn find_content_post() -> Post {
    create_history().into_iter().find(|post| *post.kind() == Kind::Content).unwrap()
}

#[test]
fn headers_alone_keep_their_ids_and_are_accepted_only_for_content() {
    let history = create_history();
    let headers: Vec<_> = history.iter().map(Post::without_body).collect();
    assert_eq!(headers.iter().filter(|post| post.body().is_detached()).count(), 2);
    let decoded = decode_posts(encode_posts(&headers).into()).unwrap();
    assert_eq!(decoded, headers);
    assert!(decoded.iter().map(Post::id).eq(history.iter().map(Post::id)));
    let refused_kinds = Vec::from_iter(verify_posts(decoded).1.iter().map(|post| post.kind().name()));
    assert_eq!(refused_kinds, ["feed_root"]);
}

#[test]
fn only_the_signed_body_can_be_attached() {
    let post = find_content_post();
    let (header, body) = (post.without_body(), post.body().bytes().unwrap());
    assert_eq!(header.with_body(body.clone()), Some(post.clone()));
    assert_eq!(header.with_body(vec![0; body.len()].into()), None);
    assert_eq!(header.with_body(Bytes::new()), None);
}

#[test]
fn a_clear_body_round_trips_and_is_not_detached() {
    let parts = Some(PostParts::build("text".into(), ExtraParts::None).unwrap().root);
    let expected = ClearBody { body_type: 3, target: Some(create_id("target", 0)), parts, data: &[1, 2] };
    let bytes = expected.encode();
    assert_eq!(ClearBody::decode(&bytes), Some(expected));
    assert!(!PostBody::from(bytes.clone()).to_detached().is_detached());
    let oversized = [&bytes[..], &[0; MAX_CLEAR_BODY_BYTES]].concat();
    assert!(PostBody::from(oversized).to_detached().is_detached());
}

fn create_envelopes(count: u32) -> Vec<(IdentityId, Bytes)> {
    let create_envelope = |index: u32| {
        let identity = PostId(blake3::hash(&index.to_le_bytes()).into());
        (identity, identity.0[..20].repeat(4).into())
    };
    (0..count).map(create_envelope).collect()
}

#[test]
fn a_slice_verifies_only_unchanged() {
    let on_demand =
        (0..12u8).map(|count| ExtraParts::OnDemand((0..count).map(|index| vec![index; 3].into()).collect()));
    for extra in on_demand.chain([1, 9, 50].map(|count| ExtraParts::Addressed(create_envelopes(count)))) {
        let PostParts { root, slices } = PostParts::build("common".into(), extra).unwrap();
        let last_part = slices.last().unwrap().extract_slice(root.get_smallest_slice(root.extra_count)).unwrap();
        for slice in slices.into_iter().chain([last_part]) {
            let encoded = slice.encoded();
            assert_eq!(root.verify_slice(encoded.clone()).as_ref(), Some(&slice));
            assert_eq!(root.verify_slice([encoded, &[0][..]].concat().into()), None);
            for offset in 0..encoded.len() {
                let mut changed = encoded.to_vec();
                changed[offset] ^= 4;
                assert_eq!(root.verify_slice(changed.into()), None, "offset {offset} of {:?}", slice.id());
                assert_eq!(root.verify_slice(encoded.slice(..offset)), None);
            }
        }
    }
}

#[test]
fn parts_cannot_exceed_their_limit_or_their_declared_size() {
    let error = PostParts::build(vec![0; MAX_PART_BYTES + 1].into(), ExtraParts::None).unwrap_err();
    assert_eq!(error, FormatError::PartTooLarge { size: MAX_PART_BYTES + 1, limit: MAX_PART_BYTES });
    let PostParts { root, slices } =
        PostParts::build("text".into(), ExtraParts::OnDemand(vec!["file".into()])).unwrap();
    let understated = PartsRoot { common_bytes: 3, max_group_bytes: 3, ..root };
    assert!(slices.iter().all(|slice| understated.verify_slice(slice.encoded().clone()).is_none()));
}

#[test]
fn each_of_2000_readers_finds_its_envelope_in_a_small_slice() {
    let envelopes = create_envelopes(2000);
    let PostParts { root, slices } = PostParts::build(Bytes::new(), ExtraParts::Addressed(envelopes.clone())).unwrap();
    assert_eq!(Vec::from_iter(slices.iter().map(PartSlice::id)), root.list_required_slices(None));
    let byte_count = slices.iter().map(|slice| slice.encoded().len() as u64).sum::<u64>();
    assert!(byte_count < 180_000 && byte_count <= root.get_max_total_bytes(), "{byte_count}");
    for (identity, envelope) in envelopes {
        let index = root.get_addressed_index(&identity).unwrap();
        let group = slices.iter().find(|slice| slice.id() == root.get_group(index)).unwrap();
        let [id] = root.list_required_slices(Some(&identity))[..] else { panic!("the common part is empty") };
        let slice = root.verify_slice(group.extract_slice(id).unwrap().encoded().clone()).unwrap();
        assert!(slice.encoded().len() < 750, "{}", slice.encoded().len());
        assert!(slice.get_part(index).unwrap().chunks(envelope.len()).any(|entry| entry == envelope));
    }
}

#[test]
fn a_stream_carries_only_the_slices_that_their_post_names() {
    let build_parts = |text: &'static str| PostParts::build(text.into(), ExtraParts::None).unwrap();
    let (parts, other) = (build_parts("text"), find_content_post());
    let body = ClearBody { body_type: 1, target: None, parts: Some(parts.root), data: &[] }.encode();
    let post = Post::new(other.header().clone(), body, other.signature()).unwrap();
    let decode = |slices: &[PartSlice], later_post_count| {
        let mut stream = encode_posts(&[post.clone(), other.clone()]);
        encode_slices(slices, later_post_count, &mut stream);
        decode_posts(stream.into())
    };
    let expected = vec![post.with_slices(parts.slices.clone()), other.clone()];
    assert_eq!(decode(&parts.slices, 1).as_ref(), Ok(&expected));
    assert_eq!(decode_posts(encode_posts(&expected).into()), Ok(expected));
    for (slices, later_post_count) in [(&build_parts("else").slices, 1), (&parts.slices, 0), (&parts.slices, 2)] {
        assert_eq!(decode(slices, later_post_count), Err(DecodeError::InvalidSlice));
    }
}
