# double_election_on_returning_uplink

**Found by** `each_backlog_crosses_a_returning_uplink_about_once`, at 1 of 12 healing times at f94bc104. Two members moved the backlog: the bytes of
10,845 posts instead of about 6,000. Twelve healing times at a later commit did not show it.

**Cause.** Two waits were shorter than the news that they waited for. The election delay grew with the number of members, and must cover a round trip
through the tree. The second member's delay was 300 ms, and must cover the first one's election delay.

**Fix.** The first follows the depth of the tree, and the second the first. With only the first change, the test below still had two leaders.

**Limit.** It assumes 25 ms for an edge, and ends at 500 ms. Beyond that, the member with the lower priority stops when it learns of the other.

**Test.** `one_of_two_distant_members_takes_the_first_turn_whenever_they_arrive`.
