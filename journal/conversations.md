# Getting every private message to its recipient

**Problem.** Four bugs lost saved private messages. In each, the recipient's devices did not follow the feed that the sender wrote
in, and nothing told either side. Concurrent starts, unfollows, blocks and unblocks on two devices give many such states, so
fixing each path would not end them.

The options were compared by reasoning, not by measurement.

| Option | Result |
| --- | --- |
| A request with every message | Needs no state, but tells the shared feed's members of each message, and doubles the posts |
| Keep syncing an unfollowed conversation, and show it again at a new message | A third following state in the feed list, the subscriptions and the eviction. It downloads a blocked person's posts |
| An unfollow leaves the feed | A `standard` key may not, and the history is gone |
| **An unfollow signs a closure in the conversation, and the sender requests what that has not seen** | Chosen. The race of a message and an unfollow is decided by the causal past |

The closure is a dismissal of the conversation's own ID. A new variant would have needed a new version of every feed's index, and
5e1c89f8 already indexes dismissals, so a closure that arrives before the upgrade counts after it.

A first design had an opening annotation too, which a device would sign whenever it followed a closed conversation. A second device
can get the closure before the unfollow, and would reopen it: the sender would then send no request. Now only a message lifts a
closure, and it comes with a follow. A closure that is out of date costs a request that nobody sees.

**Remaining.** A device that has no post of a conversation cannot close it, so its unfollow acts as a decline. So does an unfollow
by 5e1c89f8. An annotation of format 2 has no messages in its past, so in a converted conversation a message that is concurrent with the closure is
requested only with the next one.
