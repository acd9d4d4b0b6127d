# `remove-relay` dropped a dead relay that had the only copy

**Found by** two models, which tested the core and the operator's tools, as a lead.

**Symptom.** Two homes saved a post while the third was down. One of them got a new disk and the other died. `remove-relay` removed
it without `--force`, and the feed became current without the post.

**Cause.** The command waited for three copies of what the reachable relays had. It ignored that they knew of a gap.

**Fix.** Each relay reports the unreachable relays for which its claim of currentness has a gap, also with a relay that was removed
since. Losing a relay while its files are under way makes such a gap. The command waits while any relay names the one to remove.

**Tests.** The case `removal_gives_up_only_copy`, and `tangle-relay/tests/fleet/removal.rs`. A first version of the case had three
relays, and the old command kept waiting there. It takes four.

**Cost.** Two relays that vanished together can be removed only with `--force`, even if they saved nothing unseen. Relays of an earlier
release report no gap.
