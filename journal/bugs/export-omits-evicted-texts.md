# export_omits_evicted_texts

**Found by** three models, which tested the clients, texts and keys, and situations from public bug reports.

**Symptom.** Under a storage budget, `tangle export` wrote most posts without their texts, and exited 0.

**Cause.** The export wrote what was stored, and neither requested nor counted absent bodies.

**Fix.** It fetches the evicted texts of each chunk, and reads the chunk again. `ExportReport` counts what is still
absent, the API sends it in a trailer, and the command exits 1 if the relays should have some of it.

**Failed attempt.** The first version took a body that awaited its commit for present, although a read does not return
it. The export then lacked 176 of 1,000 texts.

**Cost.** A round trip for each chunk with evicted texts. The fetched texts stay for a minute, over the budget.
Unreachable relays cost one timeout of 10 s.

**Test.** `tests/cases/storage/export_omits_evicted_texts.py`, also with `--offline`. It used to accept any warning, and now
requires all texts.
