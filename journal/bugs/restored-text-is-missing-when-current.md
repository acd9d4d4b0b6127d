# restored_text_is_missing_when_current

**Found by** the `restore` scenario of `chaos`: in 2 of 9 complete runs, and 1 of 64 runs of the scenario alone.

**Symptom.** All disks are replaced, and the author restores a deleted post. The restore is saved, the status passes, and the author
stops. New followers are current, and the post has no text. It was no delay: only the author's next connection could bring the text
back, and only within the retention period.

**Cause.** The author asked for the retained text just before the first tick of the last replaced relay. That relay still withheld the
members-only feed, so its answer was empty, and nothing repeated the request. The device took the text for destroyed, and counted two
receipts for headers. The same happened whenever the serving home lacked a copy that the other homes retained.

**Second cause.** A vote covered only the voter's log. A third home that had the restore, and was still fetching its text, told readers
that they were current. This was the first guess. It was wrong for the traced run, but a virtual network shows it.

**Fix.** A relay sends `Synced` again when it stops withholding, and `is_current` only then. A receipt for headers
[names what its relay retains](restore-counts-as-saved-early.md). A vote counts only once the channel to the voter has brought the
required bodies and parts.

**Failed attempts.** A script with the same steps passed 300 times, since it was slower than the relay's first tick. With all logs at
`trace`, 160 runs passed. With only the relay's, 1 of 192 failed.

**Cost.** In a tangle that lacks content, a read can wait for one more round trip between two homes. Not measured.

**Tests.** In `crates/tangle-relay/tests/fleet/restores.rs`: `a_restore_through_a_home_with_a_new_disk_is_saved_only_with_its_text`,
`a_restore_is_not_saved_while_only_other_homes_than_the_serving_one_retain_its_text` and
`the_third_home_of_a_saved_restore_is_current_only_with_its_text`. The scenario is part of the complete `chaos` run again.
