//! Durability, agreement and convergence.

use super::*;

#[test]
fn detects_a_lost_saved_post() {
    let builder = Builder::new().add_publish("a", "saved", true).add_publish("a", "unsaved", false);
    let read_back = |ids| builder.add_edited_timeline("b", ids, |timeline| timeline.is_read_back = true);
    read_back(&["saved"]).assert_violations(&[]);
    read_back(&["unsaved"]).assert_violations(&[Promise::SavedPostsSurvive]);
}

#[test]
fn detects_different_timelines_with_one_digest() {
    let builder = Builder::new().add_timeline("a", &["1", "2"]);
    builder.add_timeline("b", &["1", "2"]).assert_violations(&[]);
    let edits: [fn(&mut Timeline); 4] = [
        |timeline| timeline.deleted_ids.push("1".into()),
        |timeline| timeline.ids[1] = "3".into(),
        |timeline| timeline.labelled_ids.push("1".into()),
        |timeline| timeline.summary.post_count = 3,
    ];
    for edit in edits {
        builder.add_edited_timeline("b", &["1", "2"], edit).assert_violations(&[Promise::TimelinesAgree]);
    }
}

#[test]
fn detects_a_changed_relative_order() {
    let builder = Builder::new().add_timeline("a", &["1", "3"]);
    builder.add_timeline("a", &["1", "2", "3"]).assert_violations(&[]);
    builder.add_timeline("a", &["3", "2", "1"]).assert_violations(&[Promise::OrderIsStable]);
}

#[test]
fn detects_a_shown_post_that_disappears() {
    let builder = Builder::new();
    for shown in
        [builder.add_timeline("a", &["1"]), builder.add_publish("a", "1", false), builder.add_events(&["1"], false)]
    {
        shown.add_timeline("b", &[]).add_timeline("a", &["1"]).assert_violations(&[]);
        shown.add_timeline("a", &[]).assert_violations(&[Promise::ShownPostsStay]);
        shown.add_state("a", "1", Verdict::Held).assert_violations(&[Promise::ShownPostsStay]);
    }
}

#[test]
fn detects_a_dropped_held_post() {
    let builder = Builder::new().add_state("a", "1", Verdict::Held);
    builder.add_state("a", "1", Verdict::Valid).assert_violations(&[]);
    builder.add_state("a", "1", Verdict::Unknown).assert_violations(&[Promise::HeldPostsAreKept]);
}

#[test]
fn detects_duplicated_and_invented_posts() {
    let builder = Builder::new().add_publish("a", "1", false);
    builder.add_content("a", "1", "1").assert_violations(&[]);
    builder.add_content("a", "2", "1").assert_violations(&[Promise::ExactlyOnce]);
    builder.add_content("b", "1", "1").assert_violations(&[Promise::ExactlyOnce]);
    builder.add_content("a", "2", "never published").assert_violations(&[Promise::ExactlyOnce]);
    builder.add_timeline("a", &["1", "1"]).assert_violations(&[Promise::OrderIsStable, Promise::ExactlyOnce]);
}

#[test]
fn detects_unauthorized_writes() {
    let refused = Builder::new().add_request("a", "1").add("a", Operation::PublishRefused { text: "1".into() });
    refused.add_request("a", "1").add_content("a", "1", "1").assert_violations(&[]);
    refused.add_content("a", "1", "1").assert_violations(&[Promise::UnauthorizedWritesAreRefused]);

    let revoked = Builder::new().add_request("a", "1").add("a", Operation::RevocationSeen);
    revoked.add_publish("a", "1", false).assert_violations(&[]);
    revoked.add_publish("a", "2", false).assert_violations(&[Promise::UnauthorizedWritesAreRefused]);
}

#[test]
fn detects_late_or_missing_convergence() {
    let builder = Builder::new().add_publish("a", "1", false);
    let observe = |observe_b: fn(&Builder) -> Builder| {
        builder.add_healed_interval(&["a", "b"], |healed| {
            observe_b(&healed.skip_seconds(9).add_timeline("b", &[]).add_timeline("a", &["1"]))
        })
    };
    observe(|late| late.add_timeline("b", &["1"])).assert_violations(&[]);
    let violations: [fn(&Builder) -> Builder; 4] = [
        |late| late.add_timeline("b", &[]).add_timeline("b", &["1"]),
        |late| late.add_timeline("b", &["1", "2"]),
        |late| late.add_edited_timeline("b", &["1"], |timeline| timeline.summary.is_current = false),
        Builder::clone,
    ];
    for observe_b in violations {
        observe(observe_b).assert_violations(&[Promise::Convergence]);
    }
}

#[test]
fn convergence_expects_saved_posts_of_absent_devices() {
    for (is_saved, expected) in [(false, &[][..]), (true, &[Promise::Convergence])] {
        let builder = Builder::new().add_publish("a", "1", is_saved);
        builder
            .add_healed_interval(&["b"], |healed| healed.skip_seconds(10).add_timeline("b", &[]))
            .assert_violations(expected);
    }
}

#[test]
fn detects_an_incomplete_current_feed() {
    let builder = Builder::new().add_publish("a", "1", true).add_healed_interval(&[], |healed| healed.skip_seconds(10));
    let builder = builder.add_publish("a", "2", true).add("b", Operation::Disconnected);
    builder.add_timeline("b", &["1"]).assert_violations(&[]);
    builder.add_edited_timeline("b", &[], |timeline| timeline.summary.is_current = false).assert_violations(&[]);
    builder.add_timeline("b", &[]).assert_violations(&[Promise::CurrentIsComplete]);

    let builder = builder.add("", Operation::AllRelaysAreHomes).add("b", Operation::Disconnected);
    builder.add_timeline("b", &["1", "2"]).assert_violations(&[]);
    builder.add_timeline("b", &["1"]).assert_violations(&[Promise::CurrentIsComplete]);
}

#[test]
fn detects_reads_by_outsiders_and_revoked_keys() {
    let builder = Builder::new().add_device("outsider").add_publish("a", "1", false);
    builder.add_timeline("outsider", &[]).assert_violations(&[]);
    builder.add_timeline("outsider", &["1"]).assert_violations(&[Promise::ReadAccess]);

    let builder = builder.add("a", Operation::KeyRevoked { key: "b".into() });
    let builder = builder.add_healed_interval(&["a"], |healed| healed.skip_seconds(10).add_timeline("a", &["1"]));
    let builder = builder.add_publish("a", "2", false);
    builder.add_timeline("b", &["1"]).assert_violations(&[]);
    builder.add_timeline("b", &["1", "2"]).assert_violations(&[Promise::ReadAccess]);
}

#[test]
fn detects_repeated_and_missing_events() {
    let builder = Builder::new().add_events(&["1"], false).add_timeline("a", &["1", "2"]);
    builder.add_events(&["2"], true).assert_violations(&[]);
    builder.add_events(&["1", "2"], true).assert_violations(&[Promise::Events]);
    builder.add_events(&[], true).assert_violations(&[Promise::Events]);
}

#[test]
fn detects_a_crash() {
    Builder::new().add("a", Operation::Crash { log_tail: "panicked".into() }).assert_violations(&[Promise::NoCrash]);
}

#[test]
fn continued_writes_excuse_only_a_different_digest() {
    let observe = |ids| {
        let mut builder = Builder::new().add_publish("a", "1", false).add_healed_interval(&["a", "b"], |healed| {
            healed.add_publish("a", "2", false).skip_seconds(10).add_timeline("a", &["1", "2"]).add_timeline("b", ids)
        });
        let Operation::Healed { has_writes, .. } = &mut builder.records.last_mut().unwrap().operation else { panic!() };
        *has_writes = true;
        builder
    };
    observe(&["1"]).assert_violations(&[]);
    observe(&[]).assert_violations(&[Promise::Convergence]);
}

#[test]
fn a_member_list_does_not_exempt_a_permanent_member_from_convergence() {
    let builder = Builder::new().add_publish("a", "1", false);
    let members = Operation::Members { feed: builder.feed.clone(), identities: to_strings(&["a"]) };
    builder
        .add_healed_interval(&["b"], |healed| healed.skip_seconds(10).add("a", members))
        .assert_violations(&[Promise::Convergence]);
}

#[test]
fn detects_posts_that_stay_unsaved_after_healing() {
    for (unsaved_count, expected) in [(0, &[][..]), (1, &[Promise::OwnPostsGetSaved])] {
        let observe = |healed: &Builder| {
            let late = healed.add("a", Operation::Outbox { unsaved_count: 5 }).skip_seconds(10);
            late.add_timeline("a", &[]).add("a", Operation::Outbox { unsaved_count })
        };
        Builder::new().add_healed_interval(&["a"], observe).assert_violations(expected);
    }
}

#[test]
fn detects_a_post_that_is_saved_or_accepted_without_storage() {
    let builder = Builder::new().add_request("a", "earlier").skip_seconds(1);
    let publish = |faulty_device, text, is_saved| {
        builder.add_interval(faulty_device, Operation::StorageUnavailable, |outage| {
            outage.skip_seconds(1).add_publish("a", text, is_saved)
        })
    };
    publish("", "1", false).add_publish("a", "1", true).assert_violations(&[]);
    publish("", "earlier", true).assert_violations(&[]);
    publish("", "1", true).assert_violations(&[Promise::SavedNeedsDisks]);
    publish("b", "1", false).assert_violations(&[]);
    publish("a", "1", false).assert_violations(&[Promise::SavedNeedsDisks]);
}

#[test]
fn detects_a_partial_batch_on_its_device() {
    let builder = Builder::new().add_request("a", "1").add_request("a", "2");
    let builder =
        builder.add("a", Operation::BatchRequest { feed: builder.feed.clone(), texts: to_strings(&["1", "2"]) });
    builder.add_timeline("a", &[]).assert_violations(&[]);
    let builder = builder.add_content("a", "1", "1");
    builder.add_timeline("a", &["1"]).assert_violations(&[Promise::BatchesAreAtomic]);
    let builder = builder.add_content("a", "2", "2");
    builder.add_timeline("b", &["1"]).add_timeline("a", &["1", "2"]).assert_violations(&[]);
}

#[test]
fn detects_deleted_text_that_is_served() {
    let builder = Builder::new().add_publish("a", "1", false).add("a", Operation::DeletionRequest { id: "1".into() });
    let deleted = builder.add("a", Operation::Deleted { feed: builder.feed.clone(), id: "1".into() });
    let search = |is_found| Operation::TextSearch { id: "1".into(), route: String::new(), is_found };
    deleted.add("a", search(false)).add_timeline("b", &["1"]).assert_violations(&[]);
    deleted.add("a", search(true)).assert_violations(&[Promise::DeletedText]);
    deleted.add_timeline("a", &["1"]).assert_violations(&[Promise::DeletedText]);

    let seen = builder.add_edited_timeline("b", &["1"], |timeline| timeline.deleted_ids = to_strings(&["1"]));
    seen.assert_violations(&[]);
    seen.add_timeline("b", &["1", "2"]).assert_violations(&[Promise::DeletedText]);
}

#[test]
fn detects_text_that_nobody_deleted_or_that_a_revocation_brings_back() {
    let builder = Builder::new().add_publish("a", "1", false);
    builder.add_content("a", "1", "").assert_violations(&[Promise::DeletedText]);
    let delete = |builder: &Builder| {
        let builder = builder.add("a", Operation::DeletionRequest { id: "1".into() }).add_content("a", "1", "");
        builder.add_edited_timeline("b", &["1"], |timeline| {
            (timeline.deleted_ids, timeline.is_read_back) = (to_strings(&["1"]), true);
        })
    };
    delete(&builder).assert_violations(&[]);
    let revoked = delete(&builder.add("b", Operation::KeyRevoked { key: "a".into() }));
    revoked.assert_violations(&[]);
    revoked.add_timeline("b", &["1", "2"]).assert_violations(&[Promise::DeletedText]);
}

#[test]
fn without_an_uplink_readers_converge_and_none_is_current() {
    let violation = &[Promise::Convergence][..];
    for (ids, is_current, expected) in
        [(&["1"][..], false, &[][..]), (&["1"], true, violation), (&[], false, violation)]
    {
        let observe = |healed: &Builder| {
            let late = healed.skip_seconds(10).add("b", Operation::Outbox { unsaved_count: 1 });
            late.add_edited_timeline("b", ids, |timeline| timeline.summary.is_current = is_current)
        };
        let builder = Builder::new().add_publish("a", "1", true);
        builder
            .add_interval("", Operation::UplinkCut, |cut| cut.add_healed_interval(&["b"], observe))
            .assert_violations(expected);
    }
}

#[test]
fn detects_a_text_that_is_pending_after_healing_or_in_a_read_back() {
    let builder = Builder::new().add_publish("a", "1", true);
    let add_pending = |builder: &Builder, is_read_back| {
        builder.add_edited_timeline("b", &["1"], |timeline| {
            (timeline.pending_ids, timeline.is_read_back) = (to_strings(&["1"]), is_read_back);
        })
    };
    add_pending(&builder, false).assert_violations(&[]);
    add_pending(&builder, true).assert_violations(&[Promise::DeletedText]);
    let healed = builder.add_healed_interval(&["b"], |healed| add_pending(&healed.skip_seconds(11), false));
    healed.assert_violations(&[Promise::Convergence]);
}

#[test]
fn detects_a_lost_file() {
    let add_download = |error| Builder::new().add("b", Operation::Download { id: "1".into(), error });
    add_download(None).assert_violations(&[]);
    add_download(Some("status 503".into())).assert_violations(&[Promise::SavedFilesSurvive]);
}
