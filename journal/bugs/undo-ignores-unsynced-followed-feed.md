# undo_ignores_unsynced_followed_feed

**Found by** a model that tested the clients.

**Symptom.** `undo --yes` said that no change was in effect, while the daemon was still downloading the thief's edit, or the relays were
unreachable.

**Cause.** It waited for, and reported, only the unfollowed feeds.

**Fix.** It treats the followed feeds alike, except those that the relays refuse.

**Cost.** The list can take 10 s during a download. With unreachable relays the command undoes what it has, and then exits 1, where it
exited 0. A device that is set offline still answers from its own copies of the followed feeds.

**Test.** `tests/cases/erasure/undo_ignores_unsynced_followed_feed.py`.
