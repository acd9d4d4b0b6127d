//! Stateless well-formedness.

use bytes::Bytes;
use tangle_core::limits::*;
use tangle_core::*;

use super::samples::{create_history, create_id, create_ids, create_key};

/// Applies `change` to the sample of the kind `kind_name`, and returns the error message, if any.
fn check_changed_post(kind_name: &str, change: impl FnOnce(&mut Header)) -> Result<(), String> {
    let post = create_history().into_iter().rfind(|post| post.kind().name() == kind_name).unwrap();
    let mut header = post.header().clone();
    change(&mut header);
    Post::new(header, Bytes::new(), post.signature()).map(drop).map_err(|error| error.to_string())
}

#[test]
fn kind_determines_which_fields_are_present() {
    fn toggle_field(field: &mut Option<PostId>) {
        *field = field.xor(Some(create_id("other", 0)));
    }
    type Change = fn(&mut Header);
    let changes: [(&str, Change); 5] = [
        ("tangle", |header| toggle_field(&mut header.tangle)),
        ("identity", |header| toggle_field(&mut header.identity)),
        ("key_proof", |header| toggle_field(&mut header.key_proof)),
        ("role_proof", |header| toggle_field(&mut header.role_proof)),
        ("parents", |header| header.parents = create_ids("other", header.parents.is_empty().into())),
    ];
    for post in create_history() {
        let kind_name = post.kind().name();
        for (field, change) in changes {
            let message = check_changed_post(kind_name, change).unwrap_err();
            assert!(message.ends_with(&format!("`{field}`")), "{message}");
        }
        let result = check_changed_post(kind_name, |header| header.links = create_ids("link", 1));
        assert_eq!(result.is_err(), post.kind().is_in_identity_log(), "{kind_name}");
    }
    let result = check_changed_post("revoke_key", |header| header.tangle = Some(create_id("other", 0)));
    assert_eq!(result, Err(FormatError::ForeignIdentityLog.to_string()));
}

#[test]
fn lists_are_bounded_and_have_no_repeats() {
    type Setter = fn(&mut Header, Vec<PostId>);
    let lists: [(&str, usize, Setter); 6] = [
        ("content", MAX_PARENTS, |header, ids| header.parents = ids),
        ("content", MAX_LINKS, |header, ids| header.links = ids),
        ("grant", MAX_SUBJECTS, |header, identities| header.kind = Kind::Grant { identities, role: Role::Admin }),
        ("revoke", MAX_SUBJECTS, |header, identities| header.kind = Kind::Revoke { identities, kept_role: None }),
        ("revoke_key", MAX_SUBJECTS, |header, ids| {
            header.kind = Kind::RevokeKey { keys: ids.iter().map(|id| PublicKey(id.0)).collect() };
        }),
        ("add_key", MAX_SCOPE_FEEDS, |header, ids| {
            let Kind::AddKey { scope, .. } = &mut header.kind else { unreachable!() };
            *scope = ids;
        }),
    ];
    for (kind_name, limit, set_list) in lists {
        let check_list = |ids| check_changed_post(kind_name, |header| set_list(header, ids));
        assert_eq!(check_list(create_ids("entry", limit)), Ok(()));
        let message = check_list(create_ids("entry", limit + 1)).unwrap_err();
        assert!(message.ends_with(&format!("the limit is {limit}")), "{message}");
        for count in [1, 100] {
            let ids = [create_ids("entry", count), create_ids("entry", 1)].concat();
            assert!(check_list(ids).unwrap_err().ends_with("repeats an entry"));
        }
    }
}

#[test]
fn forbidden_levels_and_empty_subjects_are_refused() {
    let identities = create_ids("member", 1);
    let build_add_key =
        |level, scope| Kind::AddKey { key: create_key(9).public_key(), level, scope, consent: Signature([0; 64]) };
    for (kind, expected) in [
        (Kind::Grant { identities: identities.clone(), role: Role::Owner }, "`owner`"),
        (Kind::Revoke { identities: identities.clone(), kept_role: Some(Role::Admin) }, "`admin`"),
        (Kind::Grant { identities: vec![], role: Role::Reader }, "requires `identities`"),
        (Kind::RevokeKey { keys: vec![] }, "requires `keys`"),
        (build_add_key(KeyLevel::Recovery, vec![]), "`recovery`"),
        (build_add_key(KeyLevel::Standard, identities), "can have a scope"),
    ] {
        let message = check_changed_post(kind.name(), |header| header.kind = kind).unwrap_err();
        assert!(message.ends_with(expected), "{message}");
    }
}

#[test]
fn signing_checks_the_body_size_and_the_key() {
    let header = create_history().pop().unwrap().header().clone();
    let sign = |size, seed| sign_post(header.clone(), vec![0; size].into(), &create_key(seed));
    assert!(sign(MAX_BODY_BYTES, 2).is_ok());
    let size = MAX_BODY_BYTES + 1;
    assert_eq!(sign(size, 2), Err(FormatError::BodyTooLarge { size }));
    assert!(matches!(sign(0, 3), Err(FormatError::WrongSigningKey { .. })));
}
