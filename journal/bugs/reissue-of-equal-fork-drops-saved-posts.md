# reissue_of_equal_fork_drops_saved_posts

**Found by** a model that fixed [the same loss at unequal versions](reissue-after-fork-drops-saved-posts.md).

**Symptom.** After `reissue-roster` in a fork of equal versions, feeds were current without saved posts.

**Cause.** The operator received only rosters with a higher version. Any roster change therefore dropped the relays that the other
side had added, without a handoff.

**Fix.** A relay that knows of a fork sends both rosters ahead of its status. The operator treats another roster of its own version
like any fork: the added relays stay as draining, and other roster changes fail. An earlier `tangle network` ignores those messages.

**Cost.** The reissue needs `--force` if this side has added a relay, since the other side may have removed it.

**Test.** `tests/cases/fleet/reissue_of_equal_fork_drops_saved_posts.py`.
