//! Roles, apps, invites, grace periods and archives.

use super::*;

#[test]
fn detects_a_refused_writer() {
    let builder = Builder::new();
    let refuse =
        |builder: &Builder| builder.add_request("b", "1").add("b", Operation::PublishRefused { text: "1".into() });
    refuse(&builder).assert_violations(&[]);
    let writer = builder.add("b", Operation::WriteAccess { feed: builder.feed.clone() });
    writer.add_publish("b", "1", false).assert_violations(&[]);
    refuse(&writer).assert_violations(&[Promise::AuthorizedWritesAreAccepted]);
}

#[test]
fn detects_a_removed_member_who_reads_a_later_post() {
    let builder = Builder::new().add_publish("a", "1", false);
    let removal = Operation::MemberRemoved { feed: builder.feed.clone(), identity: "b".into(), id: "revoke".into() };
    let builder = builder.add("a", removal);
    let builder = builder.add_healed_interval(&["a"], |healed| healed.skip_seconds(10).add_timeline("a", &["1"]));
    let builder = builder.add_publish("a", "2", false);
    builder.add_timeline("b", &["1"]).assert_violations(&[]);
    builder.add("b", Operation::ImportRequest { id: "2".into() }).add_timeline("b", &["1", "2"]).assert_violations(&[]);
    builder.add_timeline("b", &["1", "2"]).assert_violations(&[Promise::RemovedMembersStopReading]);
}

#[test]
fn detects_control_posts_in_an_outsiders_export() {
    let builder = Builder::new().add_device("outsider");
    let export = |ids| builder.add("outsider", Operation::Export { feed: builder.feed.clone(), ids: to_strings(ids) });
    export(&[]).assert_violations(&[]);
    export(&["grant"]).assert_violations(&[Promise::ReadAccess]);
}

#[test]
fn detects_an_app_outside_its_scope_or_after_its_revocation() {
    let app = Builder::new().add("app", Operation::AppScope { feeds: to_strings(&["in"]) });
    let revoked_app = app.add("app", Operation::AppRevoked);
    let response = |feed: Option<&str>, status| Operation::AppResponse {
        request: String::new(),
        feed: feed.map(str::to_owned),
        status,
    };
    let feeds = |feeds| Operation::AppFeeds { request: String::new(), feeds: to_strings(feeds) };
    for (builder, kept, violated) in [
        (&app, response(Some("in"), 200), response(Some("in"), 403)),
        (&app, response(Some("out"), 403), response(Some("out"), 200)),
        (&app, response(None, 403), response(None, 404)),
        (&app, feeds(&["in"]), feeds(&["in", "out"])),
        (&revoked_app, response(Some("in"), 401), response(Some("in"), 200)),
        (&revoked_app, feeds(&[]), feeds(&["in"])),
        (&revoked_app, Operation::AppStream { has_ended: true }, Operation::AppStream { has_ended: false }),
    ] {
        builder.add("app", kept).assert_violations(&[]);
        builder.add("app", violated).assert_violations(&[Promise::AppScope]);
    }
}

#[test]
fn detects_an_invite_that_admits_too_many_or_too_late() {
    let builder = Builder::new().add("a", Operation::Invite { invite: "code".into(), max_use_count: 2 });
    let add_use =
        |builder: &Builder, is_admitted| builder.add("b", Operation::InviteUse { invite: "code".into(), is_admitted });
    let used_up = add_use(&add_use(&add_use(&builder, true), false), true);
    for builder in [used_up, builder.add("a", Operation::InviteEnded { invite: "code".into() })] {
        add_use(&builder, false).assert_violations(&[]);
        add_use(&builder, true).assert_violations(&[Promise::InviteLimits]);
    }
}

#[test]
fn detects_a_grace_period_that_never_opens_or_never_ends() {
    let upload = |home| Operation::RevokedUpload { home, grace_period_us: 20 * MICROSECONDS_PER_SECOND };
    let copy = Operation::Device { identity: "a".into(), key: "a".into(), feeds: Vec::new() };
    let builder = Builder::new().add("copy", copy).add_publish("a", "1", false).add("a", upload(0));
    let accepted =
        Operation::PublishAccepted { feed: builder.feed.clone(), text: "2".into(), id: "2".into(), is_saved: false };
    let builder = builder.add_request("copy", "2").add("copy", accepted);
    let read_back =
        |builder: &Builder, ids| builder.add_edited_timeline("b", ids, |timeline| timeline.is_read_back = true);

    let late = builder.skip_seconds(20).add("copy", upload(0));
    read_back(&late, &["1"]).assert_violations(&[]);
    read_back(&late, &[]).assert_violations(&[Promise::GracePeriod]);
    read_back(&late, &["1", "2"]).assert_violations(&[Promise::GracePeriod]);
    read_back(&builder.add("copy", upload(0)), &["1", "2"]).assert_violations(&[]);
    read_back(&builder.skip_seconds(20).add("copy", upload(1)), &["1", "2"]).assert_violations(&[]);
}

#[test]
fn detects_a_damaged_archive_that_is_accepted_or_changes_a_feed() {
    let import = |status, digest: &str| {
        let states = ["old", digest].map(|digest| vec![("feed".to_owned(), digest.to_owned(), 0)]);
        Builder::new().add("a", Operation::DamagedImport { damage: String::new(), status, states })
    };
    import(400, "old").assert_violations(&[]);
    import(400, "new").assert_violations(&[Promise::DamagedArchives]);
    import(200, "old").assert_violations(&[Promise::DamagedArchives]);
}

#[test]
fn detects_an_invite_that_undoes_a_removal() {
    let builder = Builder::new().add("a", Operation::Invite { invite: "code".into(), max_use_count: 2 });
    let builder = builder.add("b", Operation::InvitePredatesRemoval { invite: "code".into() });
    let admission = Operation::InviteUse { invite: "code".into(), is_admitted: true };
    builder.add("c", admission.clone()).assert_violations(&[]);
    builder.add("b", admission).assert_violations(&[Promise::InviteLimits]);
}

#[test]
fn detects_a_join_without_an_answer() {
    for (seconds, is_pending, expected) in
        [(5, true, &[][..]), (10, false, &[]), (10, true, &[Promise::JoinsAreAnswered])]
    {
        let observe = |healed: &Builder| {
            healed.skip_seconds(seconds).add("b", Operation::JoinState { feed: healed.feed.clone(), is_pending })
        };
        Builder::new().add_healed_interval(&[], observe).assert_violations(expected);
    }
}

#[test]
fn detects_a_removal_that_a_quota_holds_up() {
    for (members, expected) in [(&["a"][..], &[][..]), (&["a", "b"], &[Promise::RemovalsPassQuotas])] {
        let observe = |builder: &Builder| {
            let feed = builder.feed.clone();
            let removal = Operation::MemberRemoved { feed: feed.clone(), identity: "b".into(), id: "1".into() };
            builder
                .add("a", removal)
                .skip_seconds(10)
                .add("c", Operation::Members { feed, identities: to_strings(members) })
        };
        Builder::new().add_interval("", Operation::QuotaExhausted, observe).assert_violations(expected);
    }
}
