# video_keeps_location_outside_moov

**Found by** a model that tested the clients, by reading the code.

**Symptom.** The page sent a video whose location was in a top-level `udta` box, although originals were not chosen.

**Cause.** It searched only the first `moov` box, and not for the tags of XMP.

**Fix.** It searches everything but `mdat`, whose media data can match by chance, and for those tags too.

**Test.** "a location is removed or refused, whatever the file's name" in `tests/clients/reading.test.js`.

**Limit.** A GPS track inside `mdat`, in a video without a location tag, is not detected.
