# reissue_after_fork_drops_saved_posts

**Found by** a model that tested the fix of [longer forks](bug-longer-fork-readmits-removed-relay.md).

**Symptom.** After `reissue-roster` in a fork of unequal versions, feeds were current without saved posts.

**Cause.** The command dropped the relays that only the other roster listed, without a handoff. It also readmitted those that the other side had removed.

**Fix.** The other side's added relays stay as draining. Readmitting a relay, or dropping two or more removed ones, needs `--force`.

**Open.** At equal versions the operator never receives the other roster, so its relays still leave without a handoff. Left to try: send it in the status.

**Test.** `tests/cases/reissue_after_fork_drops_saved_posts.py`.
