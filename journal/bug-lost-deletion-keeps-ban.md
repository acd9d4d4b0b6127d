# lost_deletion_keeps_ban (open)

**Found by** the simulator, seed 11106938.

**Symptom.** A device lacked a body that the homes had, 10 s after healing.

**Cause.** It had removed the post offline, and damage destroyed the only copy of that removal. The repair truncates the log and the change's
rows, but the ban's marker belongs to the earlier message. Only a change of that message updates it, so the device never requests the text.

**Left to try.** Lifting such bans in the repair would also release the texts of deletions that a peer is about to send again. It must wait
until the feed is current and the deletion is still absent.

**Test.** `lost_deletion_keeps_ban`, which is expected to fail.
