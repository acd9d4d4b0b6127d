# urgent_frames_keep_their_order

**Found by** the chaos scenario `handoff`, in 4 of 25 runs on a busy machine, after the fleet log's messages had become
urgent.

**Symptom.** A drain never ended. The log had a leader and no checkpoint, and the leader's last report of one relay was
not that relay's latest.

**Cause.** An urgent frame that was alone in the send queue stayed among the ordinary ones, so the next urgent frame
overtook it. A relay sends a report only when it changes.

**Fix.** Such a frame counts as started.

**Test.** The unit test of this name in `tangle-net`. The virtual network has a queue of its own, in which an urgent
frame can still overtake another.
