# Two homes that vanish together block currentness (a limit)

**With the [fleet log](../fleet-log.md).** Homes that fail more than an exclusion apart no longer wait for 15 minutes. [relays.md](../../docs/specification/currentness.md) states the limit. The rest of this file describes the inference before the log.

Found by a model that read the documents. The feed's posts flow, but it is not current until one of the two returns or is removed.

The reachable relays see the same if the two run behind a partition and save posts there, and `is_current` must then be false.
So no rule can call the feed current without the operator's word, which `remove-relay` gives.

`a_feed_is_current_after_two_homes_vanish_together` is the expected failure.

**Independent check.** By a model that had not written the argument. The argument is sound: even after an orderly stop, both homes can start
again behind a partition and save a post, so `is_current` could be wrong. The feed loses nothing and reports nothing false. The argument
covers only homes that vanish together. The wait of 15 minutes after two separate absences is a setting, and the suspension that ends it
accepts the same risk. Approved.
