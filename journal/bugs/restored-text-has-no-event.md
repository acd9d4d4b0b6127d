# restored_text_has_no_event

**Found by** a model that tested the product through its API.

**Symptom.** A restored post's last event was `missing`, although the device had the text.

**Cause.** The text already awaited its commit when the reader, which saw the post without it, added its watch.

**Fix.** A watch on an entry whose bytes await their commit records a late arrival at once.

**Cost.** Each read in that interval adds a `post_update`. The late arrival can be one commit behind the bytes, and a
crash between the two still loses it.

**Test.** `tests/cases/events/restored_text_has_no_event.py`.
