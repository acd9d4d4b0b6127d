# open_key_request_blocks_other_gap

**Found by** a model that tested the product through its API.

**Symptom.** A gap stayed open although a holder was online.

**Cause.** One request at a time was open for each author, and nobody could answer it.

**Fix.** An open request only delays the next one for that author, by at least 4 s. The delay doubles with each round,
up to an hour.

**Cost.** An epoch that nobody holds costs one request of each device, at that falling rate.

**Test.** `tests/cases/events/open_key_request_blocks_other_gap.py`.
