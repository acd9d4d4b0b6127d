# excluded_last_home_blocks_currentness

**Found by** a model that stopped two homes of a feed, and cut the link between the third and a substitute.

**Symptom.** The feed was not current, although two connected substitutes acted and had all posts. Killing the third home helped.

**Cause.** A gateway preferred any home to a substitute. It could not tell a home that is excluded for a cut link, and gets no votes,
from one that has just returned, and serves better than an empty substitute.

**Fix.** An excluded relay reports that it lacks an included one. One pure function, in `mesh/choice.rs`, ranks such a relay last.

**Cost.** A new message between relays, behind feature 55. A home of an earlier release reports nothing, and is still preferred.

**Test.** The case, `substitutes_serve_a_feed_whose_last_home_is_excluded_for_a_cut_link`, and the function's test over all states of
five relays.
