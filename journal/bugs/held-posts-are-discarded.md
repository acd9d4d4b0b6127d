# Held posts were discarded past 128 MiB

**Found by** a model that tested the documented limits on real processes.

**Symptom.** An import that brought a feed's held posts past 128 MiB exited 0, and removed 478 posts that an earlier import
had accepted. They were the oldest, so only 12 of 2,200 posts were shown when the missing ancestor arrived.

**Cause.** The store trimmed the held posts to fit the limit, and counted only the present submission's posts as refused.

**Fix.** Only posts of the present submission can exceed the limit, and they are refused. Trimming had kept a stranger from
crowding out members, so each identity now has a share, and all unknown keys have one together. A share is the limit less half
of what the other shares hold: one author gets 128 MiB, the next 64 MiB, and the total stays under 256 MiB. A full store
applies the same rule with 256 KiB.

**Tests.** `past_a_held_limit_new_posts_are_refused_and_accepted_ones_stay`, `a_stranger_at_a_held_limit_leaves_room_for_a_member`
and the case `held_posts_are_discarded`.

**Cost.** A tangle can hold twice as much as before. Posts whose ancestors never arrive stay until the tangle is dropped.
A stranger can fill the share of unknown keys. A post of a key that is new to the tangle must then arrive together with the
identity posts that it newly links, as it does in a sync unless those exceed one chunk.
