# An erasure cut a live backup short

**Found by** a model that tested the operator's tools.

**Symptom.** A backup beside a relay that was erasing posts exited 0 with 997 of 1,599 durable posts. Others called a healthy
store damaged.

**Cause.** The backup reads the last segment twice, and kept the common prefix to avoid a frame that was being written. An erasure
zeroes durable bytes anywhere in the segment, so the copy ended there.

**Fix.** Only a new frame ends the copy; zeroed bytes and a corrected byte do not. The backup also makes another pass if a segment
was started meanwhile, since that may have the record which explains zeros in an earlier file.

**Tests.** `a_new_frame_ends_the_copy_and_an_erasure_or_a_correction_does_not` and the case `live_backup_truncated_by_erasure`.

**Cost.** None.
