# the_background_window_follows_the_homes_queue_and_not_the_networks_delay

**Found by** a model that traced `partition_collapses_loaded_fleet`.

**Symptom.** For 12 s after a healing, the included relays read 4,400 `Open`s a second, and the fleet log's messages waited seconds behind those.

**Cause.** The devices in the background could have 2,700 unread `Open`s at each home, however slow that was. The pacing of `Resync`s does not bound them: those that a
partition has held back all arrive at its end.

**Fix.** That part of a window starts at 4, grows with each prompt answer, and shrinks with each that is 250 ms slower than the fastest.

**Test.** The one in the title.

**Cost.** A new connection needs about five round trips to reach the full window.
