# Typed data changes numbers

**Found by** a model that tested real processes.

**Symptom.** 62 of 500 doubles came back changed in the last digit, and integers beyond 64 bits became doubles.

**Cause.** The data was parsed into `serde_json` values and printed again, at the author and at each reader.

**Fix.** `JsonObject` keeps the text of numbers and the order of keys. It drops whitespace, so that an event stays on one line,
and needless escapes, so that the same data fits the size limit as before.

**Test.** `typed_data_changes_numbers`, and `numbers_and_the_order_of_keys_stay_as_they_were_written`.

**Cost.** `TypedData` takes a `JsonObject` instead of a map. The order of keys is now part of the content, so a retry under one
idempotency key must repeat it; a retry across the upgrade with unsorted keys gets a 409. Readers of 5e1c89f8 still round.
