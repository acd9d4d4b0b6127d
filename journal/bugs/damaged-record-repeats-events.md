# A damaged ID repeated the events of a whole record

**Found by** a model that tested event streams with disk faults.

**Symptom.** After two damaged bytes in one stored ID, a resumed stream delivered 100 old posts again.

**Cause.** Returning posts get their former arrival numbers by their IDs. The IDs are in the record's head, which was discarded as a
whole when it failed its checksum.

**Fix.** The repair decodes such a head without its checksum, only to recognize the returning posts. It prefers each post's
signature, which is in a slot with a checksum of its own.

**Tests.** `the_posts_of_a_record_with_a_damaged_id_keep_their_arrival_numbers` and the case `damaged_record_repeats_events`.

**Cost.** None. Events can still repeat if the head cannot be decoded at all, or was damaged before the index had the record.
