# incomplete_home_prevents_substitute_copy

**Found by** a model that tested the core.

**Symptom.** A home returned over 256 kbit/s, and the other two failed 15 s apart. A reader got 630 of 4,000 saved posts.

**Cause.** The log included the home although it lacked 4 MB, so no substitute acted or copied.

**Fix.** The bound of [refilling_home_stops_saves](refilling_home_stops_saves.md). A home that is catching up also no longer counts as a copy, and is the last choice as a source.

**Cost.** None further. A home on such a link still needs 33 s for the 1 MiB that it may lack at its inclusion.

**Tests.** The case.
