# simulator_false_failures

**Found by** tracing the simulator's failing seeds at 4971431. The product was right in each.

| Seed | Symptom | Cause | Change of the simulator |
| --- | --- | --- | --- |
| 10013991 | The setup of `stolen-disks` met a busy store | It followed the thousands of posts of `long-history` | It waits for convergence first |
| 11000821, 11007861 | A pairing failed without faults | The inviter's key was revoked, which it learnt 80 ms after the invite | The pairing must succeed if that key is live |
| 11006570 | A message had no event 10 s after healing | Nobody answered the request for its key. An event waits 7 s for the key from the first read, and the client read nothing until all earlier checks passed, 6.5 s after healing | Clients read at each poll |
| 11009910 | A current feed lacked a post "that all homes had before the round" | The device was committing an unfollowed feed, which convergence checks only if it is current. The post was saved after the connection began | Convergence waits for the devices' pending posts |
| 9801839 at 63256e0 | A shown text became `awaiting_key` | An unfollow had evicted it, so it was `missing` before an edit without its key arrived | None. Forgetting a text that is rightly `missing` also excused a lost key, so a reviewer rejected that |
| 10010387 | A removed member's own post stayed unsaved | Its device was rolled back to before the removal, and signed after its grace period. That is a [second copy](../../docs/specification/authorization.md#late-posts) of the device | A revocation that a device has ever stored ends its final heads |
| 11201797 | A message had no event | The client took a batch whose deferrals were not committed, just before a power loss. The API waits for that commit | Clients take no batch before its barrier |
| 11056349 | Damage cost a device five posts | Its person had left the feed. The repair took those posts from the log, and the device then deleted the feed. It had signed none of them, and five relays had stored each | Such a post counts as deleted with its feed if three relays have stored it |
| 11411461 at 31b5169 | An own post stayed unsaved | A removal took its header past a quota, and damage then destroyed the only body. `a_lost_text_is_reported_until_its_post_is_deleted` shows that the status names the remedy | None. An exemption for damaged bodies also excused a byte that must be corrected, so a reviewing model rejected it |
| 12030043 at 31b5169 | A pairing failed without faults, as expired | The clocks of two of the three relays were 23 hours ahead, and healing resets no clock | None |
| 52000014, 53000120, 53000356 at 8cc05553 | A `revoke` had not seen a held post of its subject | It was a converted feed's copy of a removal, which [lists no message](copied-removal-counts-late-acts-as-seen.md) since 9bc478be. The check still had the earlier rule | Such a copy must have no span. The rules for its grants and for all other revocations are unchanged |
