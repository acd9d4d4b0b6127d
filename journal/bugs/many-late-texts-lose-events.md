# many_late_texts_lose_events

**Found by** a model that tested the core under load.

**Promise.** API-3 and API-4: a resumed stream ends at every post's present state, and an event's ID resumes the stream.

**Symptom.** No fault. A client has had 18,000 posts as `missing`, and is disconnected while their texts arrive. When it resumes, 1,566 of
them get no `post_update`, and it sees no error. With `--late-cursor`, its last event was a `post_update`, and resuming gets a 409: "which
this device never issued".

**Frequency.** Every run (3 of 3), and 7edd28b has it too. It takes over 16,384 runs of late arrivals after the client's cursor. Short and long texts in turn make each text
a run of its own, since a budget keeps the short ones.

**Cause.** `record_late_arrivals` (`tangle-store/src/store/content/late_arrivals.rs:88`) deletes all but the newest `MAX_LATE_RUNS`. A reader
whose cursor is past the original arrivals never sees those entries again. `is_known_sequence` (`store/arrivals.rs:28`) knows a late sequence
number only by its run. docs/guide/api.md names neither limit.

**Fix.** The store keeps one range for each feed that covers its discarded runs. When a reader comes from before them, those ranges become late
arrivals again. Every sequence number up to the last discarded one counts as issued.

**Test.** `tests/cases/events/many_late_texts_lose_events.py`.

**Cost.** All streams then get a `post_update` for each post in those ranges.

**Rejected.** A merged run cannot stay in place, because it has more entries than sequence numbers.
