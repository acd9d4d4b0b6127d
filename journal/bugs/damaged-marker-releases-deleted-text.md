# A damaged record made a store serve a deleted text

**Found by** a model that read the code for retained copies that never expire, and then damaged each record of a ban in a test.

**Cause.** A ban is stored as a marker and a retention period, and a later record says that its change is applied. If damage took only
the marker from the log that a start replays, the store served the text, and no expiry would erase it.

**Fix.** An open that finds damage applies all changes again, as one that rebuilds the index already did.

**Test.** `damage_to_the_records_of_a_ban_neither_releases_the_body_nor_stops_its_expiry`. It was not reproduced on real processes.

**Cost.** That pass over the changes. A period whose record is lost starts again.
