# reissue_after_fork_drops_saved_posts

**Found by** a model that tested the fix of [longer forks](longer-fork-readmits-removed-relay.md).

**Symptom.** After `reissue-roster` in a fork of unequal versions, feeds were current without saved posts.

**Cause.** The command dropped the relays that only the other roster listed, without a handoff. It also readmitted those that the other side had removed.

**Fix.** The other side's added relays stay as draining. Readmitting a relay, or dropping two or more removed ones, needs `--force`.

[Equal versions](reissue-of-equal-fork-drops-saved-posts.md) needed a second fix.

**Test.** `tests/cases/fleet/reissue_after_fork_drops_saved_posts.py`.
