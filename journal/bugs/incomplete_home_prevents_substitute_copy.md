# incomplete_home_prevents_substitute_copy

**Found by** a model that tested the core.

**Symptom.** A home returned over 256 kbit/s, and the other two failed 15 s apart. A reader got 630 of 4,000 saved posts.

**Cause.** The log included the home although it lacked 4 MB, so no substitute acted or copied.

**Fix.** The bound of [refilling_home_stops_saves](refilling_home_stops_saves.md). A home that is catching up also no longer counts as a copy, and is the last choice as a source.

**Second cause.** With that fix, 6 of 14 parallel runs still failed. In each, the home's connections had timed out on its full link. A lost connection takes
its offers along, so the home found nothing left to fetch, and reported that it had caught up. It kept that state after it reconnected, the log included it with about
a third of the feed, and it replaced the substitutes as the server.

**Second fix.** An excluded relay that loses the source of a backlog of over 1 MiB asks for the inventories again, and has not caught up until every included relay
has answered. With [refilling_last_home_blocks_feed](refilling_last_home_blocks_feed.md), 22 of 22 parallel runs passed.

**Cost.** Each such loss costs an inventory from each relay without open offers. A home on such a link still needs 33 s for the 1 MiB that it may lack at its inclusion.

**Tests.** The case, and `a_refilling_home_that_loses_its_connections_stays_excluded_while_its_backlog_is_large`.
