# handoff_drops_unseen_deletion

**Found by** a model that added restores to the simulator.

**Symptom.** The homes that have a post's bytes are stopped and drained. The author deletes the post and uploads the feed to the new
homes, which get only its header. The old homes return and hand the feed off. A restore within the retention period leaves the post `missing`.

**Cause.** A handoff's channels are one-way. The sender never got the deletion, so it had no retained copy to offer. The recipients had
it, so they requested no bytes. Both sides took that for a complete delivery.

**Fix.** A recipient that has changes says so. After the delivery, the sender fetches the recipients' posts once, and then delivers again.
The fetch comes second because a deletion can also arrive during the delivery.

**Rejected by reading.** Two-way channels for the whole handoff: in a busy feed the sender would keep getting posts that it must pass
on, and its drain might never end. An offer from the recipient has the same loop.

**Cost.** The handoff of a tangle with changes opens three rounds of channels instead of one, and the sender stores the posts that it
had missed before it drops them. Not measured. A sender that cannot write skips the fetch, since its drain would otherwise never end.
That was `full_disk_handoff_drops_unseen_deletion`. Such a sender now has its recipients request the banned bytes as retained copies, which
`a_handoff_from_full_disks_keeps_a_post_whose_deletion_only_the_recipients_have` checks.

**Test.** `a_handoff_keeps_a_post_whose_deletion_only_the_recipients_have`, which shows `Missing` without the fix.
