# Simulator seed 81417792 at 5e1c89f8

**Found by** a run of 20,000 new seeds.

**Symptom.** A device called a tangle current without a post "which all homes had before the round".

**Cause.** The check is wrong here. Both relays that had some posts were wiped. A device uploaded them again, and the three relays committed them
between 229.096 s and 229.126 s of the trace. The device of the failure does not follow that feed, and had opened a channel to it at 229.078 s, whose votes
named the 17 posts that the relays had then. The round converged at 229.137 s, since convergence does not wait for an unfollowed feed, and took all 21 posts as
settled. The channel's `Synced` arrived 3 ms later.

No relay had those posts when the channel or its connection began, so no promise covers them.

**Open.** The check is unchanged: convergence should also wait for the open channels of unfollowed feeds. Later builds run this seed differently.
