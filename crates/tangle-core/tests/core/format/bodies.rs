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
    let parts = Some(PartsRoot::build(vec![Bytes::from("text")]).unwrap().0);
    let expected = ClearBody { body_type: 3, target: Some(create_id("target", 0)), parts, data: &[1, 2] };
    let bytes = expected.encode();
    assert_eq!(ClearBody::decode(&bytes), Some(expected));
    assert!(!PostBody::from(bytes.clone()).to_detached().is_detached());
    let oversized = [&bytes[..], &[0; MAX_CLEAR_BODY_BYTES]].concat();
    assert!(PostBody::from(oversized).to_detached().is_detached());
}

#[test]
fn a_part_verifies_only_with_its_own_index_data_and_proof() {
    for count in 1..20u8 {
        let (root, parts) = PartsRoot::build((0..count).map(|index| vec![index; 3].into()).collect()).unwrap();
        for part in parts {
            assert!(root.verify_part(&part));
            assert!(!root.verify_part(&Part { data: "other".into(), ..part.clone() }));
            assert!(!root.verify_part(&Part { proof: [&part.proof[..], &[[0; 32]]].concat(), ..part.clone() }));
            let mut other_indexes = (0..=2 * root.count).filter(|&index| index != part.index);
            assert!(other_indexes.all(|index| !root.verify_part(&Part { index, ..part.clone() })));
        }
    }
    let error = PartsRoot::build(vec![vec![0; MAX_PART_BYTES + 1].into()]).unwrap_err();
    assert_eq!(error, FormatError::PartTooLarge { size: MAX_PART_BYTES + 1 });
}
