# refilling_home_stops_saves

**Found by** a model that tested the core.

**Symptom.** With one home down, the start of another with an empty disk stopped a feed's saves for 20 s.

**Cause.** The early inclusion counted posts, not bytes, and it ends the substitute's part. The refill also came three times: from the source that the home
chose, from the home that serves the author, and from a substitute's request for a receipt or its handoff.

**Fix.** A home is included early only while it lacks at most 1 MiB of each tangle. Inventories now carry the sizes, in a field that they had.
Substitutes open no channel to a home that is catching up, and that home closes its own fetch while an included one sends the same backlog.

**Cost.** A home with a large backlog in one tangle stays excluded for all its tangles. A relay of 5e1c89f8 offers no sizes, so only its posts count.

**Tests.** The case, and `a_refilling_home_is_included_once_no_save_would_wait_for_its_copy`.
