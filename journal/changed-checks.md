# Review of the checks that changed before release 0.2

A check that is changed so that it passes may no longer check anything. Each change below was compared with the code
before it, in a review separate from the change. The verdicts are model-labelled.

| Change | Verdict | Reason | Correction |
| --- | --- | --- | --- |
| 1d08b2a4: in the simulator, a block counts as leaving a conversation | Too lenient | The exemption is needed, since a block deletes the conversation, and it covers only that pair's feed. But it was recorded before the call, so a refused block also allowed the deletion | Only a successful call records the block, as for `leave_feed` |
| 3aa212c2: the contacts workload sends four requests after each healing | Too lenient | The test asserts that the workload checks something. Requests in a healthy network then satisfied that alone | They are sent before the healing. See below |
| f8a5ba8e: the scenario `full-disk` does not await the removed writer's convergence in post format 2 | Too lenient | That writer rightly lacks the later posts, but nothing was awaited in its place. Format 1 is unchanged, and the writer converges after its new grant | The scenario waits until the writer knows of its removal |
| 55b1c8e0: the scenario `archives` renames the author | As strict | In format 2 the imported post otherwise has no missing ancestor. `held_posts_are_kept` makes 4 assertions in format 2 and 5 in format 1, together with `full-disk` | |
| 3f91295f: `full_disk_drain_waits_for_upgrade` uses a stranger | As strict | Nobody could vouch for its author before either. The helper ignored that failure | |
| a1fc5bc0: the selector of the language button | Slightly too lenient | It is narrower in scope, but matched any name that contains the text | `exact: true` again |
| 14d27f38: the push test waits until the worker has shown a notification | As strict | It adds a wait and keeps both assertions. The product never calls `getNotifications`, so the race is the test's own | |
| 71c7b5b0: a relay of `bench city` is idle below 200 ms of CPU a second, not 100 ms | No check | It only ends waits of the setup, and only the setup's own figures include them. Work that is left makes the results worse. Since 160986b7 the relay must also have nothing to fetch | |
| The simulator's search takes larger pages as its results grow, and resumes after a parked read | As strict | It still compares all results in order, and the first 18 still come three at a time | |
| The simulator's app may read the successor of its feed | As strict | That is the documented scope. The predecessor and all other members-only feeds must still be refused | |
| 26ca9802: `create_person` vouches for everybody | Lost coverage | See below | The case `strangers_use_default_network` |

## Open requests of the contacts workload

Moving the requests before the healing left none to check in the test's four seeds, although 100 seeds check 556 in
format 1 and 686 in format 2, without a failure. Choosing other seeds would break at the next shift of the traces. The
test now runs the same four, and then further ones, up to 16, until the check has run. That takes one more today.

The oracle compares a person's devices with each other. It does not notice a request that reaches none of them; the
device tests and `messages_beside_previous_release` do.

## Strangers

Both process harnesses vouch for each new person, and `tangle cluster` lifts the strangers' limits, so the tutorial and the
browser tests do not meet them either. The cases of admission tested the refusals and the invitees. No process test
showed that somebody without a sponsor can pair, invite, attach, restore and revoke under the default limits, and that
those posts survive the loss of each relay's disk. All of that worked.

## Fixtures that would have pinned nothing

- A relay's directory does not pin the fleet log. A copy counts as a restored backup, so the first attempt started again
  at view 0 and passed. The log's state is now pinned in `tangle-fleet`.
- A small device does not pin the search index, since it builds none below 10,000 posts. The fixture's device indexed a
  small feed beside a large one, and then left the large one.
- Invites and push registrations expire, so that fixture runs with the clock at which it was written.

## The changes after 14d27f38

A further model, which had written none of them, read these. It also compared the names of all Rust tests and the text of all
assertions with 14d27f38: no test was deleted, and five assertions were reworded or replaced.

| Change | Verdict | Reason | Correction |
| --- | --- | --- | --- |
| f6174c7a: a stale disk beside an absent relay may mislead | Too lenient | It exempted every tangle of the round. After 1a0b4bf6 it still covered damage, missing volumes and posts of two absent signers | 3805025c exempts only a post of a rolled-back signer whose other holders are absent. That is the [limit](../docs/specification/currentness.md#limits), except that a later report from that relay is ignored |
| f6174c7a, cc1a2303: `sudden_absence` allows a stall behind more pairs | Looser, by the rule | Substitutes save too, so a pair counts if it acted under any view's exclusions since the last convergence. It allows only a feed that is not current, never a false `is_current` | |
| f6174c7a: `check_leaves` skips the owner, and `restores` a purged target | As strict | An owner's role comes from no request, and an author's restore undoes no purge | |
| f6174c7a: reports and purges | Stricter | Purges were checked in no drawn seed. A person with a revoked key was exempt from the comparison of reports, and now only the keys that the reporter did not know are | |
| f6174c7a, 73bf2f82: each seed draws the feature workloads | More coverage | The traces of the seeds that draw one shift. No limit changed | |
| 66abb5e4: `cascades` accepts an honest grant in the predecessor | As strict | Only while the member has a live role there. A conversion copies one grant | |
| 66abb5e4: `invite_unavailable` while two homes are absent | Looser, by the rule | [invites.md](../docs/specification/invites.md#several-admins) states it. A request without any answer still fails | |
| 66abb5e4: a copied removal need not have seen a grant | Looser, by the rule | Only for a role that the past of the original removal lacks | |
| 8f39ae2c: no push is expected from a blocked author or in a muted feed | Slightly too lenient | The exemptions are right, but the oracle asks the device's `is_feed_muted` after the unmuting. So it passes if unmuting has no effect, a bug that b4a68f16 fixed for converted feeds | None yet |
| 475295a8: an erased text may be `awaiting_key` | Looser, narrowly | Only with an erasing change and without the body, where `missing` was already allowed | |
| `the_features_keep_their_promises` runs up to 16 seeds | As strict | The same four seeds always run, and a failure in any fails the test | |
| ab82af24: the test of deferred posts counts only broadcasts | As strict | Other frames are now deferred by design. They no longer satisfy its `> 0` | |
| 55e64d79: the city's false `is_current` | Stricter | Any fault of a relay excused all of them, and now only a partition and the 10 s after it do | |
| 55e64d79: a post from before an unfinished reconnect is no infinite delivery | As strict | Completed deliveries already had that filter. The reconnect is still infinite, and the incomplete subscription still fails the run | |
| 72be6dc6: `bench backlog` waits for equal digests | As strict | The wait is inside the measured time | |
| 3e4a8433: the test of a voter's replacement | Stricter | The same steps and limit, at 20 times instead of one | |
| 9abcb789, 51bb0455, e63686bf | No check changed | They add tests and arguments. fc7fb21d raises a new test's devices from 800 to 1,400, since it doubles the budget that the test must exceed | |
| 7dbadef9: the backdated revocation of an offline recovery is a limit | The argument holds, under its premises | The verdicts of format 1 stay, and the recovery key is not stored. The test remains, with the same `should_panic`. But the default is open to it, and `--format 2` is not, so it is forced only by compatibility | It is in the known issues again |

## The changes up to bfc21e58

Another model, which had written none of them, compared these with the documented rules. It ran nothing. Where a change
is also in the table above, this verdict replaces that one.

| Change | Verdict | Reason | Correction |
| --- | --- | --- | --- |
| 66abb5e4: `cascades` accepts an honest grant in the predecessor | Looser, narrowly | It needs a live role there, and the thief's grants alone still fail. The roles of both tangles are [kept equal](../docs/specification/format-2.md#converting-a-feed), but that section does not state that one grant is copied | |
| 66abb5e4: in `sparse-posts`, a copied removal need not have seen a grant | Looser, by the rule | Equal roles require that the copy cancels what its original did. Messages and merges must still be seen. One subject without the role exempts the whole grant, which is cancelled as one post | |
| 66abb5e4: `invite_unavailable` while two homes are absent | Too lenient | The [rule](../docs/specification/invites.md#several-admins) covers only uses that need a reservation. The issuer spends a held invite and its own share without relays, and the check exempts those too | None yet. It should apply only to a shared invite whose issuer has no share left |
| cc1a2303: a checkpoint counts only with the running relays' stores | Looser, by the rule | Such a checkpoint can precede the absence. A loss that `choose_loss` draws observes the checkpoint first, so a later one still counts | |
| f6174c7a: a store that is replaced beside a dishonest relay counts as lost | Too lenient, as before | The [rule](../docs/development/simulation.md) allows a stall after two lost stores, but `later_loss_count` counts calls. One rollback is recorded by both `choose_loss` and `replace_disk`, and a dishonest relay records every relay before any report. Both were so at 14d27f38 | None yet. It should count distinct stores, and only reported ones |
| 475295a8: an erased text may be `awaiting_key` | Looser, narrowly | It needs an erasing change and a detached original, so no readable version is left. A failed read exempts nothing | |
| 1a0b4bf6: a conversation is known before its grant | As strict | An event must still name a signed message of that feed. In `contacts`, fewer removals now exempt the comparison of requests | |
| 72be6dc6: `bench backlog` waits for equal digests | Looser, harmlessly | Digests may now differ for up to 120 s, but the reported time includes that, and a lasting difference fails. Earlier times are not comparable | |
| 95df2d4d: the aged benchmarks abort after 1,200 s, not 300 s | No check | It bounds only waits and requests. A slower run is reported with its whole time | |
| bfc21e58: `bench aged-device` has no churn among the missed posts | Lost coverage, slightly | About 6% of the reconnects would have had a replaced member or key, which hardly moves the reported p50. The history keeps its churn, and the digests are still compared. A reconnect across a new epoch is not measured here | |

## Two bugs between mechanisms

Reading the [recovery mechanisms](recovery.md) against each other found two, which no seed had.

- Thinned requests for receipts came up to 4 s apart, and a substitute that reaches the homes ends its copy 2 s after the last. Behind a gateway that was cut from two homes,
  a post whose copy takes 28 s was unsaved after 200 s, with 72 handoffs of partial copies. The simulator's cut gateways save only into small feeds.
  `a_substitute_that_reaches_the_homes_finishes_a_long_copy_for_a_save` failed until fb6a9505.
- The answer to an `Open` that bypassed a window postponed its timeout and freed no entry. 2558ca40 fixed it.

## Checks changed after 5e1c89f8

A model that wrote none of the changes compared each with the code before it, up to c9baf01c. It read the code and ran no test.
The verdicts are model-labelled.

| Check | Change | Verdict | Reason |
| --- | --- | --- | --- |
| `search_index_opens_whole` | The index has the key `search/2/` | Lost coverage, since restored | The device erases the index of both older fixtures, so nothing pinned the present one. The variant `--index-2` now does |
| `stolen_key_backdates_revocation_of_recovery` | It uses the default key format, now 2, and is no longer an expected failure | Lost coverage, since restored | The bug remains with `--format 1`. `a_stolen_key_cannot_revoke_a_recovery_of_format_1` is now the old expected failure |
| `repetitions_become_rare_and_a_new_peer_connection_gets_the_next_one` | Deleted with its module | Lost coverage | `gateway/saves.rs` still thins the repetitions to relays of 5e1c89f8, as `overload.md` specifies. The tests in `receipt_watches.rs` have upgraded relays only |
| The load generator of the cases in `overload` | Emulated devices use the new backoff, and the new limits on probes and queueing | Lighter workload | That matches the shipped device, and the scripts are unchanged. But the bugs first showed with the backoff of 5e1c89f8, which installed devices keep, and no case sets `TANGLE_RELEASED_DEVICE_PERCENT` |
| `outage_during_upgrade_blocks_currentness`, `upgrade_forgets_long_absences` | The expected failure is the error of `network status --wait` | Looser expected failure | The scripts and their conditions for passing are unchanged. But they now end before they count current feeds, and the pattern also matches a `status --wait` of the setup |
| `alerts.test.yml`, `TangleFleetLogHasNoLeader` | View 0 with `fleet_log_started`, in place of view 3 | Lost coverage, since restored | The operand for a relay of 5e1c89f8 had no test. The old series are now a second test |
| `substitutes_take_over_from_two_homes_and_then_from_the_third` | It polls for the substitutes' copies in place of `status --wait` | Slightly too lenient | The status now rightly fails with a gap, and the test asserts that. The timeout and the later assertions are unchanged. Without a gap it no longer requires `is_fully_replicated` |
| `a_relay_that_hears_of_its_exclusion_from_its_own_side_keeps_its_devices`, added after 5e1c89f8 | 70fe819a: each gateway must keep one device, where no device could move before | Too lenient | 24 of the 32 readers may now move, but `relays.md` says that healing moves no device. The commit gives no reason |
| `a_device_that_waits_at_the_last_home_causes_no_copy`, added after 5e1c89f8 | 8d29c664: it checks the substitutes of the awaited identity logs, not the fleet's count of commits | As strict for its claim | The count included the copies of other tangles. The faults and the 900 ms are unchanged |
| `undo_ignores_evicted_text` | 5e1c89f8 evicts the text, and the phone is then killed and upgraded | As strict in its assertions | This build keeps own texts, so the setup had to change. As before, nothing asserts that the text is absent at the undo |
| `undo_reports_remaining_changes` | The same | As strict | The offline undo must still fail, which shows that the text is absent |
| `gateway_backs_off_from_unreachable_relays_only_in_the_background` | Replaced by bounds on each interval | As strict, for a changed rule | It required over 100 attempts a minute, which was the bug. Six combinations now have both bounds. A device waits up to 1 s, or 4 s after a closed connection |
| `three_relays_need_a_recovery_after_an_absence_and_a_new_machine` | Not current after `recover`, and current after the absent relay's removal | As strict, for a changed rule | The old expectation was the wrong answer that `recover_claims_current` shows. Both states are asserted, with the same timeouts |
| `a_substitute_that_reaches_the_homes_finishes_a_long_copy_for_a_save` | It counts handoffs at the save, not 30 s after the post | As strict | The limits are still 15 s and 40 s. A handoff after the save is correct, and one before it still fails the test |
| `a_relay_that_was_off_brings_no_expired_copy_back` | The returning relay must have its copy before its start, and may lack it afterwards | As strict | It now erases the copy when a peer reports the expiry. No other relay may have it, and none may an hour later |
| `a_few_missed_posts_share_their_write_with_synced` | It selects a follower whose own tangles have other homes, and expects `[1, 1]` | Stricter | Any two equal counts passed before |
| `a_revoked_keys_restore_releases_no_file_that_it_lacks_and_the_authors_own_does` | The laptop gets the deletion by a direct sync | As strict | Online it would now fetch the file, which the test needs absent. The assertions are unchanged |
| `start_conversation` in the device's tests | It follows and waits before it opens | As strict | It does what the product's call does. Returning a feed before its download was the bug, and `a_requested_feed_takes_no_message_before_its_members_are_known` covers that state |
| The push test's text without a mention | `a@吴林.cn` in place of `a@吴林` | As strict | The old text contradicts `mention_boundaries`, where `OK@王伟` must notify. An email address must still notify nobody |
| `recovery_without_a_network_is_incomplete_until_it_is_repeated_in_place` | It passes `--format 1` | As strict | That was the default. A second test has the new default |
| `a_roster_that_a_device_has_reported_as_lost_hides_no_post`, `a_killed_leader_is_excluded_while_messages_are_delayed` | No longer expected failures | Stricter | Their steps and limits are unchanged |
| `a_matching_text_has_a_gram_in_each_range` | Three more characters | As strict | The seed, the 50,000 draws and the least number of matches are unchanged |
| Three tests that look for the search index | The key is `search/2/` | As strict | They wait for the present index |
| The fleet's model and test network | New kinds of walk, a further invariant, and optional delays | As strict | The old walks keep their weights, lengths, seeds and planted bugs. The delays default to none and draw no random number |
| The simulator's `check_removal_allowed` | It calls `find_removal_blocker` in place of a copy | As strict | The function has each old condition, and further ones |
| The simulator's contacts | A block counts as an unfollow, `standard` keys lose their exemption, and requests to resume are accepted | Stricter | An unfollow permits less than leaving. A request to resume must name a conversation of the two people |
| The simulator's invites | Leaving covers both tangles, and the copy of a departure is no removal | As strict | Both are the documented rules. The copy's original is looked up in the reference model |
| The simulator's evictions | No post of the device's person may be evicted | Stricter | It covered only the device's own keys |
| The simulator's purges and workloads | One call purges, and a tenth of the seeds add `own-copies` | As strict | The checks are unchanged. The new workload is drawn last, so the others are drawn as before |
| Two planted bugs in `receipts.rs` | Context lines | As strict | The planted lines are unchanged, and all patches apply |
| The upgrade cases, the rolling upgrade, `messages.test.js`, `.ci/run` | Variants for 5e1c89f8, and further assertions | Stricter | Each earlier variant runs as before |
| `tests/cases/run` | A case with `# Cores: N` runs last, on cores of its own | As strict | Only new cases have that header. A machine with fewer cores skips them, and says so |
| `leader_alert_misses_first_view` | It reads the metric's name from `alerts.yml` | As strict | The script had the old rule's metric built in. It still requires a positive value without a leader |
| The other 88 scripts that showed the bugs at 5e1c89f8 | Headers, imports and formatting | As strict | Their syntax trees are otherwise equal |

After this review, CI also runs the burst of posts with devices of 5e1c89f8, and the test of a relay's exclusion got its equality back.

The test of the substitutes has its earlier text again. It and the chaos run wait for a repair by `is_fully_replicated`, which now stays false while an
absent relay may have an only copy. Chaos seed 1, with a relay that never returns, timed out on that condition. So the status lists its `stop_blockers`, and the
harness waits for all but `unreachable_copies` and `damped_relay`: what it waited for at 5e1c89f8, and the tables. The last rows of the next table review these three changes.

## Checks changed after 8695c04b

A model that wrote none of the changes compared each with the code before it, up to 9063b759. It read the code and ran no test.
The verdicts are model-labelled. The corrections are proposals.

| Check | Change | Verdict | Reason | Correction |
| --- | --- | --- | --- | --- |
| `incomplete_stores_save_no_post_while_an_earlier_pair_is_connected_and_not_fenced`, added after 8695c04b | 9ceb4f7b: a disk delay of 2 s, not 2.8 s | Weaker | The fault was shortened after the test failed. The save's limit of 4 s may explain that failure, but nobody traced it | Keep 2.8 s as a second test, and as an expected failure if the save is released unfenced |
| `damped_home_delays_save_of_large_feed` | One attempt, not four | Weaker | All four had to pass. By its deleted comment, one attempt in ten misses the bug | Restore the loop |
| The drain of `bench city` | e75ba719, 5ba9b43f: it waits for a sample with nothing stale or incomplete, and ignores later moves | Looser, by the rule | The documented limit was always the drain timeout, which is unchanged. But both changes followed failed runs whose causes were only inferred. A fleet that keeps moving channels now passes on one clean sample. A device that is stale for 10 s is noticed only once nothing is incomplete | Report the first sample's stale count and the further wait. Fail on any overdue device in the drain |
| The load generator's refills | 588e506e: a refill ends with its channel | Lighter workload | That matches the shipped device, and scheduled posts still need their receipts. `partition_collapses_loaded_fleet` remains an expected failure, but its earlier times are not comparable | |
| The load generator's dialer | It shares the device's new backoff and first stagger | Heavier, but not comparable | It dials stopped relays more often. The emulated devices of 5e1c89f8 also get the stagger of 100 ms, where real ones have 250 ms | Move that stagger into `BackoffRule` |
| `a_clean_restart_copies_no_idle_tangle_even_while_another_home_is_absent` | Replaced by `a_clean_shutdown_beside_an_absent_home_delays_no_copy` | Changed rule, and lost coverage | The old expectation was the bug of `stopped_homes_get_no_substitute_copy`. But the new test accepts two or more copies, so nothing checks the 10 s that `replication.md` still gives the third | Also assert exactly two copies after 8 s |
| `a_home_that_lacks_few_posts_is_included_while_their_bytes_are_still_on_their_way` | 0.9 MB at 70 kB/s, not 10 MB at 500 kB/s | As strict, for a changed rule | The limit is now 1 MiB, and the assertions are unchanged. `second_copies.rs` tests a larger backlog | |
| The tests in `completeness.rs` | The large feed has 30 MB, not 1 MiB | As strict | They need a copy that prevents checkpoints, and still assert that it does | |
| `a_read_takes_one_vote_and_the_device_gets_all_answers_together` | It counts the gateway's writes, not the times of arrival | As strict for its claim | The old count failed with 3, but depended on each frame's random latency. The bound is still 2, and now includes the identity log and the feed list | |
| `gateway_backs_off_with_jitter_after_every_kind_of_failed_attempt` | 150 to 310 ms between 40 stopped relays | As strict, for a changed rule | Both bounds remain, and a pass must take under 10 s. The other 11 combinations are unchanged | |
| `post_exits_before_wake_is_delivered` | a409057c: 100 attempts, not 25 | Stricter | Each attempt must give a notification. A run without the bug now needs all 100 within the runner's 600 s | |
| `tests/cases/run` | e48775b7: two jobs for five cores, not one for three | As strict | No timeout changed, and cases with `# Cores` keep their own | |
| `a_starved_home_that_answers_nothing_holds_up_no_substitute`, added after 8695c04b | ace40ff6: a longer stall, a slower first copy, and a further assertion | Stricter | Its author reports that it passes without the fix, so it is no regression test of that | |
| The simulator's `sparse-posts` | 9063b759: a copied removal need not have seen its subject's messages, and must list none | As strict, for a changed rule | Three seeds failed, because 9bc478be had changed that rule in `format-2.md`. The opposite is now asserted. Grants and all other revocations are checked as before | |
| The virtual network | A reset on a cut link is lost | Stricter | The further delay defaults to none and draws no random number | |
| 33 other cases | No longer expected failures | Stricter | Only their headers changed | |
| `next-release.patch`, and the helpers of other tests | They follow the code | As strict | The patch sends the same unknown messages. No assertion changed | |
| The lint `unsafe_code` | 6a04690b: `retransmission.rs` calls nix's `sockopt_impl!` | Unchanged, with an undocumented exception | The macro expands to `unsafe` blocks in `tangle-net`, and the lint skips other crates' macros. It is nix's public way to define an option, and a `u32` fits this one. But `CONTRIBUTING.md` names no exception, and `stall.rs` does without an `ioctl` for that rule | Name the exception in `CONTRIBUTING.md` and in the module |
| `stop_blockers` | f8b71d48: the status lists all blockers | As strict | `is_fully_replicated` still requires that there is none | |
| The harness's `wait_until_replicated`, and `bench fleet` | f8b71d48: they ignore `unreachable_copies` and `damped_relay` | As strict as at 5e1c89f8, but too wide | The reason is a relay that never returns. Yet every caller now accepts a gap or an excluded relay, even while all relays answer | Ignore them only while a relay is unreachable |
| `substitutes_take_over_from_two_homes_and_then_from_the_third` | f8b71d48: its text of 5e1c89f8 | As strict as at 5e1c89f8 | It no longer asserts that a gap fails the status. `status_wait_passes_with_gap` does | |

Three corrections were then applied, without a further review. The delay of 2.8 s is a second test, and passes. `damped_home_delays_save_of_large_feed` has its four attempts again.
The assertion on the third copy fails, so it is the expected failure `a_clean_shutdown_defers_the_third_copy`. The city's drain, the emulated stagger and the harness's wait are as reviewed.
`slow_returning_relay_blocks_other_feeds`, a new expected failure, is marked racy, since 3 of 17 runs passed. Nobody reviewed that.
