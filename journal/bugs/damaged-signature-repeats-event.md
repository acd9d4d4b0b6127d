# Damage to an old last commit counted as a torn write

**Found by** the simulator, with seed 9617847 at 6eefbd6. A device repeated a `post` event after damage to its own post's signature.

**Cause.** A device writes an empty frame after each commit of posts, without a sync, and a power loss had taken it. The next process
accepted the commit, but committed nothing and never wrote that frame again. The later damage then looked like a torn write: all posts
of the commit were dropped, and came back from the relays under new arrival numbers. Unsaved ones would have been lost.

**Fix.** A device whose replayed log ends with a frame of posts flushes its index at once. That is durable, and it also works where a torn
tail leaves no room for the empty frame.

**Wrong guess.** That the repair had lost the post's arrival number. The trace shows no repair at all.

**Test.** `damage_to_a_last_commit_that_a_restart_has_accepted_is_no_torn_write`.

**Cost.** One flush after such a power loss.

**Limit.** Damage to that commit between the power loss and the flush leaves the same bytes as a torn write. Only a second sync for each
commit could tell them apart.
