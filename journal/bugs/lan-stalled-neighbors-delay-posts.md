# Three neighbors with full disks delayed a member's posts

**Found by** a model that tested the documented limits.

**Symptom.** A member whose parent and two standby peers could not write got posts only by anti-entropy, after up to 52 s.

**Cause.** A device forwards and announces only committed posts. One that cannot commit still sends heartbeats, so it looked like a
healthy peer in a quiet feed.

**Fix.** A device whose write fails, or whose commits make no progress for 3 s, sends `Stalled` to its live peers. They treat it as a peer
that has declined, and advertise no edge to it, so the usual rules join the healthy members. It probes its neighbors when it recovers.

**Rejected.** Leaving the overlay, as a dormant device does, would make the device's own posts and files unavailable.

**Test.** The case of this name, and `posts_bypass_any_number_of_members_whose_disks_fail_or_hang`.

**Cost.** A hung disk is noticed only once it has something to write, so each hung device on a post's path adds 3 s once. Devices of earlier
releases neither send nor use the message.
