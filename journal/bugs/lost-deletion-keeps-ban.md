# lost_deletion_keeps_ban

**Found by** the simulator, seed 11106938.

**Symptom.** A device lacked a body that the homes had, 10 s after healing.

**Cause.** It had removed the post offline, and damage destroyed the only copy of that removal. The repair truncates the log and the change's
rows, but the ban's marker belongs to the earlier message. Only a change of that message updates it, so the device never requests the text.

**Fix.** Once a feed with a truncated log is current and has no held or incomplete post, the store checks its bans in the background. It
demands the bytes of each entry whose message has no deletion or removal. A retained copy stays withheld until a peer supplies the bytes.

**Rejected.** Lifting such bans in the repair would also release the texts of deletions that a peer is about to send again.

**Cost.** One pass over the bans of each repaired feed in each run.

**Tests.** `a_device_fetches_a_text_whose_unsaved_deletion_is_destroyed` and `a_deletion_keeps_its_ban_if_another_unsaved_post_is_destroyed`.
